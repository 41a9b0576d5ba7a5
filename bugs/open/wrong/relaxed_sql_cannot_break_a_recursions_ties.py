"""WHY NOT explains a row of a recursion under a LIMIT or row_number(), and relaxed_sql does not give that row on PostgreSQL. Known from journal/recursion.md.

Promise: 44 and 134. docs/sql.md: "Relaxed SQL spells out how ties are broken".
What happens: we take the rows of one round by their values, and PostgreSQL as its join gives them. The SQL numbers the recursion's rows as they come.
Cause: order_of_recursion in language/src/build/inherit.rs leaves a row's partners tied, and relaxable/numbering.rs has no way to write the round.
Control: an ORDER BY before the LIMIT.
"""

import json

import lab

TABLES = """CREATE TABLE accounts (id integer, parent integer, live boolean);
INSERT INTO accounts VALUES (9, 1, true), (7, 1, true), (3, 1, false), (5, 1, true)"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def holds(query, condition):
        """Whether there is an explanation, and each has a row that meets the condition and that its SQL gives on PostgreSQL."""
        lab.must(sql, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (WHY NOT)")
        found = lab.run(sql, f"WHY NOT c WHERE {condition}")
        print(f"{query}\n  WHY NOT {condition}: {found}")
        if lab.failed(found) or found[0][0] != "explained":
            return False
        rows = [
            lab.run(oracle, f"SELECT to_jsonb(r) FROM ({relaxed}) r WHERE {condition}") for _, _, relaxed, _, _ in found
        ]
        print(f"  PostgreSQL gives {rows}")
        return all(
            not lab.failed(own) and (row if isinstance(row, dict) else json.loads(row),) in own
            for own, (*_, row, _) in zip(rows, found, strict=False)
        )

    tree = "WITH RECURSIVE tree (id) AS (SELECT 1 UNION ALL SELECT a.id FROM tree t JOIN accounts a ON a.parent = t.id WHERE a.live) "
    assert holds(tree + "SELECT id FROM tree ORDER BY id LIMIT 2", "id = 3"), "the control fails"
    shows = not all(
        [
            holds(tree + "SELECT id FROM tree LIMIT 2", "id = 3"),
            holds(tree + "SELECT id, row_number() OVER () AS n FROM tree", "id = 3"),
        ]
    )
lab.verdict(shows, "relaxed_sql lacks the row that it explains")

"""relaxed_sql lacks its row if a recursion has a listed seed, and a LIMIT cuts through the partners of one of its rows.

Promise: 44 and 134. docs/sql.md: "Relaxed SQL spells out how ties are broken".
Cause: we take a round by the seed's row and then by value, and relaxable/rounds.rs has no column for the former.
Control: a seed of one row.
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

    step = "UNION ALL SELECT a.id FROM tree t JOIN accounts a ON a.parent = t.id WHERE a.live"
    query = "WITH RECURSIVE tree (id) AS ({} " + step + ") SELECT id FROM tree LIMIT {}"
    assert holds(query.format("SELECT 1", 2), "id = 3"), "the control fails"
    shows = not holds(query.format("VALUES (1), (2)", 3), "id = 3")
lab.verdict(shows, "relaxed_sql lacks the row that it explains")

"""WHY NOT says no_source, "even with everything relaxed", of an account that an inner join to its empty list has dropped.

Promise: 45. docs/sql.md, Why not: an operator is "an inner join (by making it a left join)". With LEFT JOIN the row appears.
An empty or NULL list is the usual reason for a row to vanish from such a query.
Cause: Switches::inner_join in language/src/bind/relax.rs gives a join a switch only if it has a key equality.
Control: the same members in a table, joined by a key.
"""

import json

import lab

TABLES = """CREATE TABLE accounts (id integer, addons text[]); INSERT INTO accounts VALUES (1, '{audit}'), (2, '{}');
CREATE TABLE bought (id integer, addon text); INSERT INTO bought VALUES (1, 'audit')"""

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

    query = "SELECT id, count(addon) AS addons FROM accounts {} GROUP BY id"
    assert holds(query.format("JOIN bought USING (id)"), "id = 2"), "the control fails"
    assert (2, 0) in lab.must(oracle, query.format("LEFT JOIN unnest(addons) addon ON true"))
    shows = not holds(query.format("JOIN unnest(addons) addon ON true"), "id = 2")
lab.verdict(shows, "no_source, though a left join gives the row")

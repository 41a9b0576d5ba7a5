"""WHY NOT gets 53400 about any missing row of a tree whose root is its own parent, also where one plain filter is to blame.

Promise: 134, "WHY NOT keeps what ends a recursion, and P44 holds for it".
What happens: "the recursive query has not ended after 100000 rounds", with a hint to bound a query that does end. Each question takes seconds.
Cause: Switches::droppable in language/src/bind/relax.rs keeps only the conjuncts that read a column of the last round itself. The search relaxes
a.id <> a.parent, and that one set's 53400 fails the whole question.
Control: the same test, written against the last round.
"""

import json

import lab

TABLES = """CREATE TABLE accounts (id integer, parent integer, spent integer); INSERT INTO accounts VALUES (1, 1, 5), (2, 1, 6), (3, 2, 0)"""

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

    query = """WITH RECURSIVE tree AS (SELECT id, spent FROM accounts WHERE id = 1
      UNION ALL SELECT a.id, a.spent FROM accounts a JOIN tree t ON a.parent = t.id WHERE a.id <> {}) SELECT * FROM tree WHERE spent > 0"""
    lab.must(oracle, "SET statement_timeout = 5000")
    assert holds(query.format("t.id"), "id = 3"), "the control fails"
    shows = not holds(query.format("a.parent"), "id = 3")
lab.verdict(shows, "WHY NOT takes away what ends a recursion")

"""WHY NOT gets 0A000 for any capture that has a json column and a LIMIT or DISTINCT ON, such as the top ten with json_agg of their lines.

Promise: 44 and 119. The capture takes the line WHY NOT, and no exception names this.
Cause: break_ties in language/src/relaxable/ties.rs sorts by the number of every column, and json has no order. gather.rs casts its pieces to text for that.
Control: the same with jsonb.
"""

import json

import lab

TABLES = """CREATE TABLE lines (account integer, net integer, billed boolean); INSERT INTO lines VALUES (1, 5, true), (2, 9, false)"""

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

    query = "SELECT account, sum(net) AS owed, {}_agg(net) AS nets FROM lines WHERE billed GROUP BY 1 ORDER BY 2 DESC LIMIT 10"
    assert holds(query.format("jsonb"), "account = 2"), "the control fails"
    shows = not holds(query.format("json"), "account = 2")
lab.verdict(shows, "a json column leaves a missing row without an explanation")

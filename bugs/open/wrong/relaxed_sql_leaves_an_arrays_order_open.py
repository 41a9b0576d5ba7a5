"""relaxed_sql does not give its row on PostgreSQL if the query has ARRAY(SELECT …): the members come in another order.

Promise: 44. docs/sql.md: "Relaxed SQL spells out how ties are broken". It does for array_agg.
What happens: the row has {3,9}, and its SQL gives {9,3}.
Cause: array_of_rows in language/src/bind/gather.rs notes no tie breakers for relaxable/ties.rs.
Control: the same with array_agg.
"""

import lab

TABLES = """CREATE TABLE accounts (id integer, live boolean); INSERT INTO accounts VALUES (1, false);
CREATE TABLE lines (account integer, net integer); INSERT INTO lines VALUES (1, 9), (1, 3)"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def holds(query, condition, lines=""):
        """Whether there is an explanation, and each has a row that meets the condition and that its SQL gives on PostgreSQL."""
        lab.must(sql, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (WHY NOT{lines})")
        found = lab.run(sql, f"WHY NOT c WHERE {condition}")
        print(f"{query}\n  WHY NOT {condition}: {found}")
        if lab.failed(found) or found[0][0] != "explained":
            return False
        rows = [
            lab.run(oracle, f"SELECT to_jsonb(r) FROM ({relaxed}) r WHERE {condition}") for _, _, relaxed, _, _ in found
        ]
        print(f"  PostgreSQL gives {rows}")
        return all(not lab.failed(own) and (row,) in own for own, (*_, row, _) in zip(rows, found, strict=False))

    query = "SELECT id, {} FROM lines WHERE account = id) AS nets FROM accounts WHERE live"
    assert holds(query.format("(SELECT array_agg(net)"), "id = 1"), "the control fails"
    shows = not holds(query.format("ARRAY(SELECT net"), "id = 1")
lab.verdict(shows, "relaxed_sql lacks the row that it explains")

"""After a retyping, CHECK (r IN (n, 1)) over a real takes a row that PostgreSQL refuses, and CHECK (CASE n WHEN 1 …) refuses one that it takes. 0.6 agrees with PostgreSQL.

Promise: P12, P111. A retyped CHECK is PostgreSQL's.
Cause: `cast_operands` (crates/language/src/bind/implicit_casts.rs, 9c087dad) casts a list's columns to `real` as it does its constants, and widens the subject of a CASE to the type of its result.
Control: no retyping.
"""

import lab

CASES = [
    ("r real, n integer, CHECK (r IN (n, 1))", "r TYPE real", "16777216, 16777217"),
    ("n smallint CHECK (CASE n WHEN 1 THEN 2 ELSE 1 END = 1)", "n TYPE numeric", "1.2"),
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()

    def agrees(columns, change, row):
        for it in sql, oracle:
            lab.must(
                it,
                f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})" + (change and f"; ALTER TABLE t ALTER {change}"),
            )
        print(change, got := [lab.run(it, f"INSERT INTO t VALUES ({row})")[:11] for it in (sql, oracle)])
        return lab.same(*got)

    assert all(agrees(columns, "", row) for columns, _, row in CASES), "the control fails"
    shows = not all([agrees(*case) for case in CASES])
lab.verdict(shows, "a retyped CHECK judges otherwise than PostgreSQL's")

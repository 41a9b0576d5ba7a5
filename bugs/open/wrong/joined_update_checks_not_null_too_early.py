"""An UPDATE with a subquery reports a NULL in a NOT NULL column, where PostgreSQL reports the overflow of a later column.

Promise (README): the same errors as PostgreSQL. It computes all of a row's values before it checks any.

Cause: crates/language/src/bind/joined_change.rs checks each value as it is computed.
"""
from lab import Cluster, must, postgres, rerun, run, same, verdict

TABLE = """CREATE TABLE t (k bigint NOT NULL, big bigint, small integer, g integer) DISTRIBUTED REPLICATED;
INSERT INTO t VALUES (3, -2017514550141611778, 120, 1); CREATE TABLE u (id integer, n smallint) DISTRIBUTED REPLICATED"""
UPDATE = """UPDATE t SET k = (SELECT max(k) FILTER (WHERE other.k <= t.big) FROM t other WHERE other.g = t.g), small = big
WHERE NOT EXISTS (SELECT FROM u WHERE u.id < t.small AND u.n = t.big)"""

with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLE), must(oracle, TABLE.replace(" DISTRIBUTED REPLICATED", ""))
    given, right = run(ours, f"WHAT IF ({UPDATE}) SELECT * FROM t"), rerun(oracle, UPDATE, "SELECT * FROM t")
    print(f"we give {given}, and PostgreSQL {right}")
verdict(not same(given, right), "NOT NULL is checked before a later value is computed")

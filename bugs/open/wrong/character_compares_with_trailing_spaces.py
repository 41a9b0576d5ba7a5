"""Trailing spaces count when a varchar is compared with a character.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: crates/language/src/bind/typing.rs reads N'…' as text, as crates/server/src/wire/parameters.rs does a bpchar.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (code varchar(5)); INSERT INTO t VALUES ('ab'), ('ab ')"
STATEMENTS = [
    "SELECT count(*) FROM t WHERE code = N'ab'",
    "SELECT N'a' = 'a  '",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(STATEMENTS)} comparisons count trailing spaces")

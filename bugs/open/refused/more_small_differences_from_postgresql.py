"""More rare requests fail where PostgreSQL answers.

Promise (README): the same answers and errors as PostgreSQL.

Cause: each has its own, which journal/bugs/more_small_differences_from_postgresql.md tells.
"""
from lab import Cluster, must, postgres, run, verdict

TABLES = "CREATE TABLE u (price numeric(6,2) DEFAULT 3); CREATE TABLE t (k integer); CREATE SCHEMA s; CREATE TABLE s.t (k integer)"
STATEMENTS = [
    "SELECT count(*) FROM (WITH a AS (SELECT 1) SELECT) q",
    "CREATE VIEW v AS SELECT",
    "INSERT INTO t SELECT",
]

with postgres() as oracle, Cluster() as cluster:
    sides = [cluster.connect(), oracle]
    for side in sides: must(side, TABLES)
    outcomes = {statement: [run(side, statement) for side in sides] for statement in STATEMENTS}
for statement, (given, right) in outcomes.items(): print(f"{statement}\n  we give {given}\n  right   {right}")
verdict(any(given != right for given, right in outcomes.values()), "a rare request has another outcome than in PostgreSQL")

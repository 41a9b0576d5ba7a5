'''A few rare requests have another outcome than in PostgreSQL. None gives a wrong value or loses one.

Promise (README): the same errors as PostgreSQL, and psql and JDBC as clients.

Cause: each has its own, which journal/bugs/small_differences_from_postgresql.md tells.
'''
from lab import Cluster, failed, must, postgres, run, verdict

TABLES = "CREATE TABLE t (price numeric(6,2), note text DEFAULT 'long'); CREATE VIEW v AS SELECT 1 AS n"
STATEMENTS = [
    "SELECT EXISTS (SELECT EXISTS (SELECT sum(1 / 0) FROM v))",
    "SELECT n FROM (SELECT n, (SELECT 1 / 0) FROM v) q",
    r"SELECT E'\xc3\xa9'",
    "ALTER TABLE t ALTER note TYPE varchar(1)",
    "SELECT pg_get_viewdef(oid, true) FROM pg_class WHERE relname = 'v'",  # psql's \d+
    "SET search_path = pg_catalog, public; CREATE TABLE u (n integer)",
]

with postgres() as oracle, Cluster() as cluster:
    sides, count = [cluster.connect(), oracle], 0
    for side in sides: must(side, TABLES)
    for statement in STATEMENTS:
        given, right = (run(side, statement) for side in sides)
        print(f"{statement}\n  we give {given}\n  right   {right}")
        count += failed(given) != failed(right)
verdict(count > 0, "a rare request has another outcome than in PostgreSQL")

"""On `pg_catalog`, a subquery's column without an alias, the order of intervals and `current_schemas(true)` are not PostgreSQL's.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: journal/bugs/pg_catalog_keeps_some_of_datafusions_ways.md.
"""
from lab import Cluster, postgres, verdict

ONE_ROW = "FROM pg_namespace WHERE nspname = 'public'"
STATEMENTS = [
    f"SELECT * FROM (SELECT nspname::text {ONE_ROW}) s",
    f"SELECT greatest('1 day'::interval, '30 hours'::interval) {ONE_ROW}",
    f"SELECT current_schemas(true)::text {ONE_ROW}",
    f"SELECT ((SELECT * FROM (SELECT 1 AS a) q)) {ONE_ROW}",
    f"SELECT (SELECT * FROM (SELECT 1 AS a) q)::text {ONE_ROW}",
]


def answer(connection, statement):
    cursor = connection.execute(statement)
    return cursor.description[0].name, cursor.fetchall()


with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    outcomes = [(answer(ours, statement), answer(oracle, statement)) for statement in STATEMENTS]
for statement, (got, right) in zip(STATEMENTS, outcomes): print(f"{statement}: we give {got}, right is {right}")
verdict(any(got != right for got, right in outcomes), "pg_catalog answers in DataFusion's way")

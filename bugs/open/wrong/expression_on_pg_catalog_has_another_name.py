"""On `pg_catalog`, an expression without an alias has another name than in PostgreSQL.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: `name` in crates/server/src/pg_catalog/results.rs corrects only the name of a call.
"""
from lab import Cluster, postgres, verdict

STATEMENT = "SELECT backend_start::text, pid + 1 FROM pg_stat_activity"

with postgres() as oracle, Cluster() as cluster:
    got, right = ([column.name for column in side.execute(STATEMENT).description] for side in (cluster.connect(), oracle))
verdict(got != right, f"the columns are named {got}, and in PostgreSQL {right}")

"""A statement's question over a table gets 42P09 if two captures that are asked have different versions of it.

Promise: a question in a statement sees the tables of the captures that are asked as they were captured (docs/sql.md).

Cause: crates/session/src/dispatch.rs asks the question once for all captures, so Call::turn_to_pinned needs one version.
"""
from lab import Cluster, must, run, verdict

ASK = "WHAT IF (UPDATE plans SET fee = (SELECT top FROM ({} SELECT max(fee) + 1 AS top FROM plans) q)) SELECT * FROM older, newer"

with Cluster() as cluster:
    db = cluster.connect()
    must(db, "CREATE TABLE plans AS SELECT 1 AS fee")
    for name in "older", "newer":
        must(db, "UPDATE plans SET fee = fee * 10")
        must(db, f"CREATE CAPTURE {name} AS SELECT sum(fee) FROM plans ALLOW (ALL)")
    assert must(db, ASK.format("")) == [(11, 101)], "the control, a plain subquery"
    got = run(db, ASK.format("WHAT IF ()"))
    verdict(got != [(11, 101)], f"we give {got}")

"""A question in a statement gets 42703 for the name that a column had when it was captured.

Promise: docs/sql.md: a question in a statement is like any subquery there.
Cause: `turn_to_pinned` (statement/src/scope.rs) shows the pinned version under the names of today.
"""
import lab

ASK = "WHAT IF (UPDATE plans SET fee = (SELECT * FROM ({} SELECT max(fee) + 1 FROM plans) q)) TABLE fees"

with lab.Cluster() as cluster, cluster.connect() as db:
    lab.must(db, "CREATE TABLE plans AS SELECT 9 AS fee")
    lab.must(db, "CREATE CAPTURE fees AS SELECT sum(fee) FROM plans ALLOW (ALL)")
    lab.must(db, "ALTER TABLE plans RENAME fee TO price")
    assert lab.run(db, ASK.format("")) == [(10,)], "the control fails"
    print(got := lab.run(db, ASK.format("WHAT IF ()")))
lab.verdict(got != [(10,)], "a question differs from a plain subquery")

"""A statement's question of 85 MiB runs out of memory once four captures take the statement in. Version 0.4 answers.

Promise: docs/sql.md: a question gives its rows "as far as they fit in memory", and 62.
What happens: no capture was made from the question's table, so all get the same rows. Each copy is held until the whole
statement ends, though its statement has been taken in and nothing reads it again. Four pass the 256 MiB for results.
Cause: statement/src/questions.rs, Scope::ask keeps each Answered in Call::kept, by capture, and never lets one go.
"""
import lab

ASK = "WHAT IF (UPDATE plans SET fee = (SELECT count(note) FROM ({} TABLE notes) q)) SELECT * FROM {}"
ALL = "c0, c1, c2, c3"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans AS SELECT 1 AS fee")
    lab.must(db, "CREATE TABLE notes AS SELECT g, repeat('x', 200) || g AS note FROM generate_series(1, 400000) g")
    for name in ALL.split(", "):
        lab.must(db, f"CREATE CAPTURE {name} AS SELECT sum(fee) FROM plans ALLOW (ALL)")
    assert lab.must(db, ASK.format("WHAT IF ()", "c0")) == [(400000,)], "the control, one capture"
    right = lab.must(db, ASK.format("", ALL))
    got = lab.run(db, ASK.format("WHAT IF ()", ALL))
    lab.verdict(got != right, f"we give {got}")

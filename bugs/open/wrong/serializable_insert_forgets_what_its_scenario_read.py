"""Two SERIALIZABLE transactions both commit, though each INSERT's scenario read the table that the other has added to.

Promise: 37 (SERIALIZABLE fails a writer whose reads have changed). Both store a figure that ignores the other's row, as no serial order does.
Cause: `only_appends_to` in session/src/access/writes.rs keeps an INSERT's table from being noted as read unless the statement's own text
names it again (`Step::relations`). It misses the statements of `what_if(…)`, of `scenario.capture` and of `SET scenario`.
"""

import lab

SET_UP = """CREATE TABLE plans (plan integer, fee integer); INSERT INTO plans VALUES (1, 100); CREATE TABLE cuts (amount integer, fees_before bigint);
CREATE CAPTURE takings AS SELECT sum(fee) AS fees FROM plans ALLOW (ALL);
CREATE SCENARIO agreed AS (UPDATE plans SET fee = fee - (SELECT coalesce(sum(amount), 0) FROM cuts))"""
CONTROL = "SELECT 10, fees - (SELECT coalesce(sum(amount), 0) FROM cuts) FROM takings"
QUERIES = [
    "SELECT 10, fees FROM agreed.takings",
    "SELECT 10, fees FROM what_if('takings', 'UPDATE plans SET fee = fee - (SELECT coalesce(sum(amount), 0) FROM cuts)')",
]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    both = cluster.connect(), cluster.connect()
    lab.must(both[0], SET_UP)

    def is_serial(query):
        lab.must(both[0], "TRUNCATE cuts")
        for db in both:
            lab.must(db, f"BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO cuts {query}")
        commits, rows = [lab.run(db, "COMMIT") for db in both], lab.must(both[0], "TABLE cuts")
        print(f"{query}\n  {commits} {rows}")
        return rows == [(10, 100)]

    assert is_serial(CONTROL), "the control fails"
    shows = not all([is_serial(query) for query in QUERIES])
lab.verdict(shows, "write skew under SERIALIZABLE")

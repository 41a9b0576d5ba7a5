"""A scenario gets 23503 for a key that exists today and in the asked capture, if any subquery reads an older capture of the parent. New: 0.6 answers.

Promise: P11, P108. The subquery gives only a number, and may stand in a later statement.
Cause: Database::seen_by_subqueries (capture/src/ask/constraints.rs) replaces the pinned parent by the other capture's version, though that is older.
"""

import lab

SET_UP = [
    "CREATE TABLE p (k int PRIMARY KEY, fee int); CREATE TABLE c (k int REFERENCES p, n int); INSERT INTO p VALUES (1, 1); INSERT INTO c VALUES (1, 1)",
    "CREATE CAPTURE fees AS SELECT sum(fee) a FROM p ALLOW (ALL)",
    "INSERT INTO p VALUES (2, 2); INSERT INTO c VALUES (2, 2)",
    "CREATE CAPTURE usage AS SELECT sum(k * n) b FROM c ALLOW (ALL)",
]
CONTROL = ("WHAT IF (UPDATE c SET k = 2; UPDATE c SET n = 1) TABLE usage", [(4,)])
QUESTIONS = [("WHAT IF (UPDATE c SET k = 2; UPDATE c SET n = (SELECT a FROM fees)) TABLE usage", [(4,)])]

with lab.Cluster(flags=["--memory-mib", "700"]) as cluster:
    db = cluster.connect()
    for step in SET_UP:
        lab.must(db, step)
    print("control", got := lab.run(db, CONTROL[0]))
    assert got == CONTROL[1], "the control fails"
    answers = [(lab.run(db, question), right) for question, right in QUESTIONS]
    for got, right in answers:
        print("we give", got, "\n  right", right)
    if "XX000" in str(answers):
        print(cluster.log(0, 3)[:900])
lab.verdict(not all(lab.same(got, right) for got, right in answers), "an existing key is said to be missing")

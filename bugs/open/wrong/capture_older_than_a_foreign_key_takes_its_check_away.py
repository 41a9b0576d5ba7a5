"""A scenario that breaks a foreign key gets figures, if the SELECT also reads a capture that is older than the key. 0.6 too.

Promise: P108, P11. Without the older capture, or without the first statement, it gets 23503.
Cause: Borrowed::CheckedThere (capture/src/ask/constraints/borrowed.rs) asks only whether the lender has the statement among its suspects. Here it has, for a CHECK, and lacks the key.
"""

import lab

SET_UP = [
    "CREATE TABLE p (k int PRIMARY KEY, fee int); CREATE TABLE c (k int CHECK (k > 0), n int); INSERT INTO p VALUES (1, 1); INSERT INTO c VALUES (1, 1)",
    "CREATE CAPTURE older AS SELECT sum(fee * n) a FROM p JOIN c USING (k) ALLOW (ALL)",
    "ALTER TABLE c ADD FOREIGN KEY (k) REFERENCES p",
    "CREATE CAPTURE newer AS SELECT sum(k) b FROM c ALLOW (ALL)",
]
CONTROL = (
    "WHAT IF (UPDATE p SET fee = 2; UPDATE c SET k = 3) TABLE newer",
    'ERROR 23503: insert or update on table "c" violates foreign key constraint "c_k_fkey"',
)
QUESTIONS = [("WHAT IF (UPDATE p SET fee = 2; UPDATE c SET k = 3) SELECT * FROM older, newer", "ERROR 23503")]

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
lab.verdict(not all(lab.same(got, right) for got, right in answers), "nobody checks the key")

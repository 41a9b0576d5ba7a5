"""Ten statements in a row get 53400 if their questions have over 1 MiB, and a sweep asks such a one at each point.

Promise: 64: what is within the limits is accepted. No question here stands in another's FROM.
What happens: with 5,000 rows a question the scenario is answered. With 20,000 it gets "more than 8 statements stand in
each other's FROM". And a sweep of two captures, whose one question reads no input, takes many times as long as that of
one. Version 0.4 ran that question once.
Cause: `Scope::ask` (statement/src/questions.rs) forgets rows past KEPT_BYTES_MAX at once. A question takes in the
statements before it, and asks their questions again, one level deeper each. A sweep keeps them for only one capture.
"""
import lab

STEP = "UPDATE plans SET fee = fee + (SELECT count(note) FROM (WHAT IF () SELECT {} FROM notes, plans WHERE g <= {}) q)"
SWEEP = f"""WHAT IF ({STEP.format("note, md5(repeat(note, 9))", 20000)}; UPDATE plans SET fee = fee + $x)
    SWEEP $x FROM 1 TO 300 SELECT * FROM total"""


def chain(rows):
    return f"WHAT IF ({'; '.join([STEP.format('*', rows)] * 10)}) TABLE total"


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans AS SELECT 1 AS fee")
    lab.must(db, "CREATE TABLE notes AS SELECT g, repeat('x', 100) || g AS note FROM generate_series(1, 20000) g")
    lab.must(db, "CREATE CAPTURE total AS SELECT sum(fee) FROM plans ALLOW (ALL)")
    lab.must(db, "CREATE CAPTURE highest AS SELECT max(fee) FROM plans ALLOW (ALL)")
    (_, quick), (_, slow) = lab.timed(lab.must, db, SWEEP), lab.timed(lab.must, db, f"{SWEEP}, highest")
    print(f"a sweep takes {quick} s for one capture, and {slow} s for two")
    assert lab.must(db, chain(5000)) == [(50001,)], "the control fails"
    print(got := lab.run(db, chain(20000)))
lab.verdict(got != [(200001,)] or slow > 5 * quick + 1, "a large question is asked again and again")

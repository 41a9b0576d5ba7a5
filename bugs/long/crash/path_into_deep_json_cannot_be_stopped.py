"""`#>>` into a `json` that is within both limits (8 MB, 999 levels) keeps its core long after its timeout. The client gets 57014, and the
work goes on. If the value is a constant, the client gets no reply either.

Promise: 66. A cancel or timeout stops a statement within 5 s.
Cause: Document::step (exact/src/nested/document.rs) finds each level's part by `written::parts`, which reads that whole part again, so a path costs
its length times the value's size. Neither it nor `Document::follow` has a `governor::checkpoint`.
"""

import threading
import time

import lab

DEEP = "(repeat('[', 999) || repeat('1,', 4000000) || '1' || repeat(']', 999))::json"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, f"CREATE TABLE documents AS SELECT {DEEP} AS document, array_fill('0'::text, ARRAY[999]) AS path")
    lab.must(sql, "SET statement_timeout = '2s'")
    got, took = lab.timed(lab.run, sql, "SELECT count(*) FROM generate_series(1, 100000000000)")
    assert got.startswith("ERROR 57014") and took < 7, "the control fails"

    def working():
        """Cores that the node uses."""
        ticks = lambda: sum(
            map(int, open(f"/proc/{cluster.procs[0].pid}/stat").read().rsplit(") ", 1)[1].split()[11:13])
        )
        before = ticks()
        time.sleep(2)
        return (ticks() - before) / 200

    outcome = []
    asker = threading.Thread(
        target=lambda: outcome.append(lab.timed(lab.run, sql, "SELECT document #>> path FROM documents")), daemon=True
    )
    asker.start(), time.sleep(8)
    cores = working()
    print("10 s into a timeout of 2 s:", outcome or "no reply", f"and the node uses {cores} cores")
    assert not outcome or outcome[0][0] == [("1",)] or str(outcome[0][0]).startswith("ERROR 57014"), (
        "it is within the limits"
    )
lab.verdict(not outcome or cores > 0.2, "a statement ran on, long past its timeout")

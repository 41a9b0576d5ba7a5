"""A node whose disk is slow stays `up`, and other nodes' writes wait for it.

Promise (promises/list.md, P48): no write waits for a node that limps.
What happens: on one node of five, each write of a file takes 3 s.
Cause: a node limps only if it gets too little of the processor's time.
"""
import time

import lab


def wait_after(seconds):
    """The quickest of three inserts, once others have gone on for that long."""
    end = time.time() + seconds
    while time.time() < end: insert()
    return min(insert() for _ in range(3))


def insert(): return lab.timed(lab.must, db, "INSERT INTO t SELECT generate_series(1, 200)")[1]


with lab.Cluster(n=5, flags=["--memory-mib", "512"]) as cluster:
    assert cluster.whole() is not None
    lab.must(db := cluster.connect(), "CREATE TABLE t (a integer) DISTRIBUTED BY (a)")
    calm = wait_after(0)
    cluster.kill(4), cluster.start(4, prefix=["env", "FAILPOINTS=store::write=sleep(3000)"])
    assert cluster.wait(4)
    troubled = wait_after(20)
    print(lab.run(db, "SELECT state FROM whatif.nodes"))
lab.verdict(troubled > calm + 1, f"an insert takes {calm} s with sound disks, and {troubled} s beside a slow one")

"""A cluster that has shrunk to four nodes starts unaided from old images of its disks. It answers without an acknowledged load, and takes writes.

Promise: P161 (four nodes or fewer serve nothing after a cold start until `cluster recover`), and P6 ("or with images from when the cluster was small").
E3 says that "the case of a small cluster's images is gone", and excepts only five voters.
What happens: one of five nodes is retired, and images are taken. The cluster grows again and takes a load. After a power cut the four start on the images
while the new node is off. They count 1 row of 1,001.
Cause: after a retirement four nodes keep four voters: `next_step` (crates/cluster/src/voters/succession.rs) removes a surplus only above five. And `is_current_with`
(voters/proof.rs) takes two possible images among four for proof, since `blind <= voters / 2`. docs/recovery.md has no row for four voters.

The control is a cluster that was founded with four nodes, and so has three voters.
"""

import os
import signal
import subprocess
import time
import lab

FOUR, NEW = [0, 1, 2, 3], 5


def answer_on_images(founders):
    with lab.Cluster(n=founders, flags=["--memory-mib", "512"]) as cluster:
        via = ["--via", cluster.peer(0), "--credentials", f"{cluster.dir}/credentials"]
        lab.must(cluster.connect(), "CREATE TABLE t AS SELECT 1 AS a")
        if founders == 5:
            (
                subprocess.run([lab.WHATIF, "cluster", "retire", cluster.peer(4), *via], check=True),
                cluster.procs[4].wait(60),
            )
        assert cluster.whole() is not None
        time.sleep(10)
        print(
            f"founded with {founders}:",
            cluster.sql(0, "SELECT count(*), count(*) FILTER (WHERE voter) FROM whatif.nodes"),
            "nodes and voters",
        )
        (
            cluster.kill(*FOUR, sig=signal.SIGSTOP),
            [cluster.back_up(i, ".image") for i in FOUR],
            cluster.kill(*FOUR, sig=signal.SIGCONT),
        )
        cluster.start(NEW)
        assert cluster.wait(NEW) and cluster.whole() is not None
        lab.must(cluster.connect(), "INSERT INTO t SELECT generate_series(1, 1000)")
        cluster.kill(*FOUR, NEW), cluster.wipe(*FOUR)
        for i in FOUR:
            os.rename(cluster.data(i) + ".image", cluster.data(i))
        cluster.start(*FOUR), cluster.wait(0, within=25)
        print(" ", rows := cluster.sql(0, "SELECT count(*) FROM t"), cluster.sql(0, "INSERT INTO t VALUES (2)")[:40])
        return rows


assert lab.failed(answer_on_images(4)), "the control fails"
lab.verdict(answer_on_images(5) == [(1,)], "four nodes have started an old catalog without an operator")

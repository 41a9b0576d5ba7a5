"""A node dies just as a recovery starts its voter. When it and the lost voters return, the four sound voters stop for good.

Promise (docs/operating.md): "A node may come back at any time with its usual command."

Cause: its folder had the new epoch already, and its log resumed as an ordinary member's (crates/cluster/src/etcd/recover.rs).
"""
import os, shutil, subprocess, time
from lab import Cluster, LAB, WHATIF, failed, verdict

with open(f"{LAB}/etcd", "w") as program:
    program.write(f'#!/bin/sh\ncase "$*" in *force-new-cluster*) kill -9 $PPID; exit;; esac\nexec {shutil.which("etcd")} "$@"\n')
os.chmod(f"{LAB}/etcd", 0o755)
os.environ["PATH"] = f"{LAB}:{os.environ['PATH']}"

with Cluster(n=5, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None and not failed(c.sql(0, "CREATE TABLE t AS SELECT 1 AS id"))
    c.kill(0, 1), time.sleep(4), c.kill(2), time.sleep(3)  # so that the recovered log is among the best three
    subprocess.run([WHATIF, "cluster", "recover", "--via", c.peer(3), "--credentials", f"{c.dir}/credentials"], timeout=200)
    end = time.time() + 30
    while c.alive(3) and c.alive(4) and time.time() < end: time.sleep(0.1)
    assert len(dead := [i for i in range(5) if not c.alive(i)]) == 4, dead
    c.start(*dead), time.sleep(40)
    has_stopped = any("stops for good" in c.log(i, 1000) for i in range(5))
    # That node's voter is missing now, so it takes the command again.
    os.remove(f"{LAB}/etcd"), c.recover_when_asked(via=3), c.whole(), c.wait(3)
    print("we give", got := c.sql(3, "SELECT * FROM t"), "\nright   [(1,)]")
    verdict(has_stopped or got != [(1,)], "an interrupted recovery stops the sound voters")

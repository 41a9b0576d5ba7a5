"""The first seed, or every node, is killed while the first voters are being added. All return, and the cluster never starts.

Promise (docs/promises.md): the cluster becomes whole by itself.

Cause: founders that had yet to get a vote or a map counted as wiped, so the voters could not prove their catalog current.
"""
import glob
import os
import time

from lab import Cluster, must, verdict

for nodes, logs, killed in (5, 1, [0]), (5, 3, range(5)), (3, 2, range(3)):
    c = Cluster(n=nodes, flags=["--memory-mib", "512"])
    c.start(*range(nodes))
    while len(glob.glob(f"{c.dir}/*/voter/etcd/member")) < logs or not os.path.exists(c.data(0) + "/voter/membership"):
        time.sleep(0.003)
    c.kill(*killed), c.start(*killed)
    if not (serves := c.wait(*range(nodes))):
        break
    must(c.connect(), "SET unreachable_timeout = '60s'; CREATE TABLE t AS SELECT 1 AS a")
    c.__exit__()
verdict(not serves, "an interrupted founding does not go on")

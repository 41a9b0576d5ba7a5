"""After a power cut just as a vote has passed to another node, the catalog never starts, though every node is back on its own disk.

Promise: docs/recovery.md: with no voter missing, "the catalog starts by itself". Otherwise "after about 20 s the voters' logs say why".
What happens: one voter of six nodes is stopped, and passes its vote on. All nodes are killed just after the leader has removed it, and
all are started again. Three voters resume and never elect a leader. No node serves, and no log says why. If the cut comes two seconds
later, the cluster serves again in about ten.
Cause: etcd does not flush a new commit index until its next entry, so after the cut each log has the removal, but still counts six
voters and needs four. The nodes' saved membership has five, so `who_resumes` (cluster/src/voters/resume.rs) starts three. Its
`is_too_few` starts a fourth only if the membership lags behind the logs, and not if etcd lags behind the membership.
"""
import os
import signal
import time
from lab import Cluster, must, verdict

NODES, TRIES = range(6), 6


def serves_after_a_cut(cluster, later_s):
    def removals(node): return open(cluster.data(node) + ".log").read().count("removing a member")
    def saved(node): return os.stat(cluster.data(node) + "/voter/membership").st_mtime_ns

    assert cluster.whole() is not None
    time.sleep(2)
    before, end = [removals(node) for node in NODES], time.time() + 15
    os.kill(cluster.procs[max(filter(cluster.votes, NODES))].pid, signal.SIGTERM)
    while not (leaders := [node for node in NODES if removals(node) > before[node]]) and time.time() < end: time.sleep(0.002)
    since = time.time_ns() - 10**7
    while leaders and saved(leaders[0]) < since and time.time_ns() < since + 10**8: time.sleep(0.001)
    time.sleep(later_s)
    cluster.kill(*NODES), cluster.start(*NODES)
    return cluster.wait(*NODES, within=70) and cluster.sql(0, "SELECT * FROM t") == [(1,)]


with Cluster(n=len(NODES), flags=["--memory-mib", "512"]) as cluster:
    must(cluster.connect(), "CREATE TABLE t AS SELECT 1 AS a")
    assert serves_after_a_cut(cluster, later_s=2)
    stuck = next((attempt + 1 for attempt in range(TRIES) if not serves_after_a_cut(cluster, later_s=0)), None)
    print("stuck at attempt", stuck, "with voters running on", list(filter(cluster.votes, NODES)), "and nodes on", list(filter(cluster.alive, NODES)))
    print("a log asks for a recovery:", any("cluster recover" in cluster.log(node, 100) for node in NODES))
verdict(stuck, "the catalog does not start, though no voter is missing")

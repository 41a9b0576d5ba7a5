"""A voter whose own file system stalls counts as sound for ever: health says that all is well, each write takes 10 s, and two losses then stop the cluster.

Promise 54: "`under_replicated` is 0 exactly when everything has all its copies. … `losses_survived` [is] true to fact"; docs/operating.md: it is 0
when "five nodes vote". 53 (votes move within half a minute) and 58 (a node whose disk stalls is treated "like a lost one").
What happens: seven nodes. As docs/operating.md advises, `voter` is a file system of its own, and one of those is frozen. Its etcd can log nothing. Forty
seconds later it is still listed as a voter, the two spare nodes have no vote, `under_replicated` is 0 and `losses_survived` is 2, nothing is logged, and a one-row INSERT
on any node takes the whole `unreachable_timeout`. Two other voters are killed, and every read gets WI002. The control thaws the disk, with those two still dead: reads work.
(Some freezes are noticed, probably if it also blocks etcd's status call. The script then tries another voter.)
Cause: a voter `works` if its node says that its etcd has a leader (`look_at_etcd` and `sight` in cluster/src/voters/rounds.rs). That needs no write, and the word does not age
if `observe` is itself blocked on the disk. Nobody looks whether its log keeps up, though `at_strength` does, and waits. The watchdog probes only `store`.
"""
import os
import subprocess
import time
from lab import Cluster, failed, mount_disk, must, run, timed, verdict

HEALTH = "SELECT under_replicated, losses_survived FROM whatif.health"


def freeze(i, how): subprocess.run(["fsfreeze", how, cluster.data(i) + "/voter"], check=True)
def quickest_insert(): return min(timed(must, db, "INSERT INTO t VALUES (1)")[1] for _ in range(2))
def voters(): return [i for i in range(7) if (cluster.peer(i),) in must(db, "SELECT address FROM whatif.nodes WHERE voter")]


cluster, shows = Cluster(n=7, flags=["--memory-mib", "512"]), False
for i in 2, 3, 4: os.makedirs(cluster.data(i)), mount_disk(cluster.data(i) + "/voter")
with cluster:
    cluster.whole()
    db = cluster.connect(6)
    must(db, "CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) i")
    assert quickest_insert() < 3
    for victim in 4, 3, 2:
        cluster.whole(), time.sleep(10)
        if victim not in voters(): continue
        freeze(victim, "--freeze")
        try:
            time.sleep(20)
            seconds = quickest_insert()
            print(f"the voter of node {victim} is frozen: an insert takes {seconds} s, the voters are {voters()}, {HEALTH}: {must(db, HEALTH)}")
            if victim not in voters(): continue
            shows, others = True, [i for i in voters() if i not in (victim, 6)][-2:]
            cluster.kill(*others), time.sleep(10)
            print(f"with nodes {others} killed:", run(db, "SELECT count(*) FROM t"))
        finally: freeze(victim, "--unfreeze")
        assert any(not failed(count := run(db, "SELECT count(*) FROM t")) or time.sleep(2) for _ in range(10))
        print("thawed:", count)
        break
verdict(shows, "a voter on a stalled file system is counted, and never replaced")

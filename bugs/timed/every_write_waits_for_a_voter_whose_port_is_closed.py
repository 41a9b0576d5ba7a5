"""If a firewall closes one of a voter's two etcd ports, every write on all other nodes takes 10 s, and health is well.

Promise: docs/operating.md: `under_replicated` stays above 0, "and after some seconds no write waits for a node that
cannot vote". journal/bugs/every_write_waits_ten_seconds_for_a_failed_disk.md is the same wait.
What happens: six nodes. The other machines cannot reach the port after one voter's `--peer` port, where its etcd takes
clients. For as long as that lasts each one-row INSERT on them takes the whole `unreachable_timeout`. The voter keeps
its seat though a node is spare, and `under_replicated` is 0. The control cuts its etcd off wholly, which is the worse
fault: the vote then moves, and inserts take 0.1 s.
Cause: `Supervisor::sight` (cluster/src/voters/rounds.rs) takes the node's own word that its voter works, so the leader
neither replaces it nor sets `best_strength`. `is_at_strength` (voters/margin.rs) asks each voter's etcd itself, and
nothing tells the leader that this keeps failing. Needs nft.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
import lab

VICTIM, ITS_GROUP = 4, 4242


def quickest_insert(name, port, has_both_closed):
    cluster = lab.Cluster(name, 6, port, ["--memory-mib", "512"])
    group = ITS_GROUP + has_both_closed
    cluster.start(0, 1, 2, 3, 5), cluster.start(VICTIM, prefix=["setpriv", f"--regid={group}", "--clear-groups"])
    cluster.wait(*range(6)), cluster.whole()
    lab.must(db := cluster.connect(1), "CREATE TABLE t (a integer)")
    assert cluster.votes(VICTIM)
    peer = int(cluster.peer(VICTIM).split(":")[1])
    rules = f"meta skgid != {group} tcp dport {{ {peer + 1}, {peer + 1 + has_both_closed} }} drop;"
    if has_both_closed: rules += "".join(f"meta skgid {group} tcp dport {port + 32 + 3 * i} drop;" for i in range(6))
    chain = f"chain leaving {{ type filter hook output priority 0; {rules} }};"
    subprocess.run(["nft", f"table ip {name} {{ {chain} }}"], check=True)
    time.sleep(22)
    seconds = min(lab.timed(lab.must, db, "INSERT INTO t VALUES (1)")[1] for _ in range(2))
    health = lab.must(db, "SELECT under_replicated FROM whatif.health")
    print(f"{name}: an insert takes {seconds} s; under_replicated: {health}; it votes: {cluster.votes(VICTIM)}")
    cluster.__exit__()
    return seconds


with ThreadPoolExecutor(2) as pool:
    control, trial = pool.map(quickest_insert, ["control", "trial"], [15432, 15532], [True, False])
assert control < 3, "the control fails"
lab.verdict(trial > 8, "every write waits for a voter that no other node can ask")

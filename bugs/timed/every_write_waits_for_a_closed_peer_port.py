"""If a firewall closes one node's `--peer` port to the others, every write on them takes over ten seconds, for good.

Promise: docs/operating.md: a node that is cut off from its neighbours loses its shards "after about a minute", and its
log says to look "at firewalls on the --peer ports". "A node or voter that only some others can reach is asked through
those." journal/bugs/every_write_waits_for_a_voter_whose_port_is_closed.md is the same wait for the next port: mended.
What happens: six nodes. One takes no calls on its `--peer` port, but can make them, as behind any host's firewall.
After 100 s each small INSERT on any other node still takes 10 to 20 s, and its log says nothing of its neighbours.
Cause (read, not traced): it is `down` after each write, but gets a lease again that the next waits out. `ask_nearby`
(cluster/src/transport/broadcast.rs) finds no relay that gets through. `Watchdog::silent_majority` (control/watchdog.rs)
and `Links` (control/links.rs) judge only the calls that the node makes itself, so it never notices or steps aside.
Control: the port after that one is closed instead. Needs nft.
"""
import subprocess
import time
import lab

VICTIM, ITS_GROUP = 3, 4242


def quickest_insert(closed_port, seconds):
    rule = f"meta skgid != {ITS_GROUP} tcp dport {closed_port} drop;"
    chain = f"chain leaving {{ type filter hook output priority 0; {rule} }}"
    subprocess.run(["nft", f"flush ruleset; table ip closed {{ {chain}; }}"], check=True)
    time.sleep(seconds)
    took = min(lab.timed(lab.must, db, "INSERT INTO t VALUES (1)")[1] for _ in range(3))
    print(f"port {closed_port}: an insert takes {took} s;", lab.run(db, "SELECT address, state FROM whatif.nodes"))
    print("the node's log tells of it:", "neighbours" in cluster.log(VICTIM, 1000))
    return took


cluster = lab.Cluster(n=6, flags=["--memory-mib", "512", "--shards", "12"])
cluster.start(0, 1, 2, 4, 5), cluster.start(VICTIM, prefix=["setpriv", f"--regid={ITS_GROUP}", "--clear-groups"])
assert cluster.wait(*range(6)) and cluster.whole() is not None
lab.must(db := cluster.connect(1), "CREATE TABLE t (a integer)")
peer = int(cluster.peer(VICTIM).split(":")[1])
control, trial = quickest_insert(peer + 1, 15), quickest_insert(peer, 100)
assert control < 3, "the control fails"
lab.verdict(trial > 5, "every write waits for a node that takes no calls")

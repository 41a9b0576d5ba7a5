"""If four nodes of nine are behind one firewall that closes their `--peer` ports, every write takes 13 s, for good.

Promise: 58 (a node that is cut off from its group loses its shards). docs/operating.md: one that can call the others,
  while few can call it, says so in its log, and "after about 15 s no write waits for it".
  journal/bugs/every_write_waits_for_two_nodes_behind_one_firewall.md: mended.
What happens: the four can call all nodes, but the other five cannot call them. After 70 s each small INSERT on the five
  still takes 13 s, and no log tells why. Five new nodes beside six old ones, as in a new subnet, do the same.
Cause: `Links::are_one_way` (crates/cluster/src/control/links.rs) needs more neighbours that cannot call back than nodes
  that do call. A node has only four neighbours, and all its fellows call it. So with four fellows it never steps aside,
  however large the cluster is, and with three only if none of them is its neighbour.
Control: three of those nodes behind the same firewall. Needs nft.
"""
import subprocess
import time
import lab


def middle_insert(closed, seconds):
    groups = ", ".join(str(4000 + i) for i in closed)
    ports = ", ".join(cluster.peer(i).split(":")[1] for i in closed)
    rule = f"meta skgid != {{ {groups} }} tcp dport {{ {ports} }} drop;"
    chain = f"chain leaving {{ type filter hook output priority 0; {rule} }}"
    subprocess.run(["nft", f"flush ruleset; table ip closed {{ {chain}; }}"], check=True)
    time.sleep(seconds)
    took = sorted(lab.timed(lab.must, db, "INSERT INTO t VALUES (1)")[1] for _ in range(3))
    is_told = any("neighbours" in cluster.log(i, 1000) for i in closed)
    print(f"{closed} behind the firewall: inserts take {took} s; a log tells of it: {is_told}")
    return took[1]


cluster = lab.Cluster(n=9, flags=["--memory-mib", "512", "--shards", "14"])
for i in range(9):  # nft knows a node's packets by its group
    cluster.start(i, prefix=["setpriv", f"--regid={4000 + i}", "--clear-groups"])
assert cluster.wait(*range(9)) and cluster.whole() is not None
lab.must(db := cluster.connect(1), "CREATE TABLE t (a integer)")
trial, control = middle_insert([2, 4, 6, 8], 70), middle_insert([4, 6, 8], 50)
assert control < 3, "the control fails"
lab.verdict(trial > 5, "every write waits for four nodes that only take each other's calls")

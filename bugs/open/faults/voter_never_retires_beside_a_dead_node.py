"""On six nodes with one dead, a voter that is retired never leaves, and nothing says what it waits for.

Promise: docs/operating.md: retiring "is refused if fewer than three nodes would be left". Otherwise "a living node hands over its shards and
its vote ... and exits once `whatif.nodes` no longer lists it". The command says that it leaves "when others have its shards".
What happens: the command is accepted, the node's shards go within seconds, and `under_replicated` is 0. It then stays `draining`, with
its vote and without a word in its log. Four living nodes would be left. From five healthy nodes, which leaves the same four, it goes at once.
Cause: `succession::next_step` (cluster/src/voters) removes a leaving voter only while more than the wanted five work. The dead node counts
in `Map::node_count`, so five are wanted, and there is no successor. `Repair::hand_over` waits for the vote to go.
"""
import subprocess
import time
from lab import WHATIF, Cluster, must, verdict


def is_stuck(name, port, nodes):
    with Cluster(name, nodes, port, ["--memory-mib", "512"]) as cluster:
        must(cluster.connect(), "CREATE TABLE t AS SELECT generate_series(1, 1000) AS i"), cluster.whole()
        if nodes == 6: cluster.kill(5), time.sleep(10), cluster.whole()
        said = cluster.log(4, 1000)
        command = [WHATIF, "cluster", "retire", cluster.peer(4), "--via", cluster.peer(0), "--credentials", cluster.dir + "/credentials"]
        if subprocess.run(command).returncode: return False  # a refusal would do
        end = time.time() + 60
        while cluster.alive(4) and time.time() < end: time.sleep(0.5)
        print(cluster.sql(0, "SELECT state, voter, shards FROM whatif.nodes"), cluster.sql(0, "SELECT under_replicated FROM whatif.health"))
        return cluster.alive(4) and "retire" not in cluster.log(4, 1000)[len(said):]  # so would a log that names the remedy


assert not is_stuck("control", 15432, 5)
verdict(is_stuck("trial", 15532, 6), "a retirement that was accepted never ends")

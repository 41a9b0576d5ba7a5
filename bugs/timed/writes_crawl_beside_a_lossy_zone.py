"""While a zone drops 30% of its packets a write takes about 10 s, though writes are quick again soon if it drops them all. Needs nft.

Promise (docs/operating.md, Zones): after the loss of a zone, writes resume within 30 s if four nodes are left. Slow nodes: no write
waits for a node that limps.
What happens: six nodes, three zones. The links of one zone lose packets, and a client inserts single rows on
a sound node. From the 30th to the 50th second it gets a few commits. With the same links cut outright it gets tens.
Cause: nothing remembers that a node has just held up a write, so each write waits for it anew, in two ways. Either shows alone, if only
those ports lose packets.
- Peer port: `make_known` (crates/cluster/src/catalog/notice.rs) waits up to a whole lease, twice a commit, for each node that is up. And
  `mark_liveness` (control/controller.rs) has a node up again at its first heartbeat that gets through.
- etcd's ports: `Write::conclude` (commit/write.rs) waits its whole unreachable_timeout for `at_strength`, which wants all five voters
  caught up within 2 s, and then acknowledges without.
"""
import subprocess
import threading
import time
from lab import LAB, Cluster, failed, must, run, verdict

LOSSY, PERCENT = [2, 5], 30
SOUND = [node for node in range(6) if node not in LOSSY]


class Zones(Cluster):
    def start(self, *nodes):  # a group id for each, by which nft knows its packets
        for node in nodes: super().start(node, extra=["--zone", "abc"[node % 3]], prefix=["setpriv", f"--regid={self.port + node}", "--clear-groups"])


def commits(percent, port):
    """Those that are acknowledged from 30 to 50 s after the trouble began."""
    with Zones(name=f"loses-{percent}", n=6, port=port, flags=["--memory-mib", "512"]) as cluster:
        cluster.whole()
        must(connection := cluster.connect(0), "CREATE TABLE calls DISTRIBUTED BY (id) AS SELECT generate_series(1, 1000) AS id")
        marks = "".join(f"meta skgid {port + a} tcp dport {port + 30 + 3 * b}-{port + 32 + 3 * b} ct mark set {port};"
                        for x in LOSSY for y in SOUND for a, b in [(x, y), (y, x)])
        subprocess.run(["nft", f"table ip t{port} {{ chain leaving {{ type filter hook output priority 0; {marks} }}; chain arriving {{ "
                               f"type filter hook input priority 0; ct mark {port} numgen random mod 100 <= {percent - 1} drop; }}; }}"], check=True)
        began, ends = time.time(), []
        while time.time() < began + 50:
            if not failed(run(connection, f"INSERT INTO calls VALUES ({len(ends)})")): ends.append(time.time() - began)
            time.sleep(0.2)
    counts[percent] = sum(30 <= end <= 50 for end in ends)
    print(f"{percent}% lost: {counts[percent]} commits from the 30th to the 50th second; the first ones at {[round(end) for end in ends[:6]]} s")


subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16G", "lab", LAB], check=True)  # so that no disk sets the pace
counts = {}
(control := threading.Thread(target=commits, args=(100, 16432))).start()
commits(PERCENT, 15432), control.join()
assert counts[100] >= 10, "the control fails: writes do not resume though the links are cut outright"
verdict(counts[PERCENT] < counts[100] / 4, f"{counts[PERCENT]} commits beside links that lose {PERCENT}% of their packets, and {counts[100]} beside dead ones")

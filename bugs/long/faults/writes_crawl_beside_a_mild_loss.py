"""Writes are slow beside a node that loses only a few packets. Needs nft.

Promise: docs/operating.md, Slow nodes: no write waits for a node that limps. It admits that a mild loss is not noticed.
What happens: six nodes, and all links of node 5 lose packets. A client inserts single rows on node 0.
- The control: 30% are lost. It limps, and there are about three commits a second.
- 9% are. It does not, and there are fewer.
Cause: `Record::note_answer` (cluster/src/control/links.rs) wants a quarter of a link's answers to be late.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
import lab

LOSSES = {"control": 30, "mild": 9}


def commits(name, port):
    """Those that are acknowledged from 25 to 42 s after the trouble began."""
    zones, near, far = "abcabc", [5], range(5)

    class Zoned(lab.Cluster):
        def start(self, *nodes):  # a group id for each, by which nft knows its packets
            for i in nodes:
                marked = ["setpriv", f"--regid={port + i}", "--clear-groups"]
                super().start(i, extra=["--zone", zones[i]], prefix=marked)

    with Zoned(name, len(zones), port, ["--memory-mib", "512"]) as cluster:
        cluster.whole()
        db = cluster.connect(0)
        lab.must(db, "CREATE TABLE calls DISTRIBUTED BY (id) AS SELECT generate_series(1, 1000) AS id")
        marks = "".join(f"meta skgid {port + a} tcp dport {port + 30 + 3 * b}-{port + 32 + 3 * b} ct mark set {port};"
                        for x in near for y in far for a, b in [(x, y), (y, x)])
        leaving = f"chain leaving {{ type filter hook output priority 0; {marks} }}"
        loss = f"ct mark {port} numgen random mod 100 < {LOSSES[name]} drop"
        arriving = f"chain arriving {{ type filter hook input priority 0; {loss}; }}"
        subprocess.run(["nft", f"table ip {name} {{ {leaving}; {arriving}; }}"], check=True)
        began, ends = time.time(), []
        while time.time() < began + 42:
            if not lab.failed(lab.run(db, f"INSERT INTO calls VALUES ({len(ends)})")): ends.append(time.time() - began)
            time.sleep(0.2)
        count = sum(25 <= end <= 42 for end in ends)
        print(f"{name}: {count} commits;", cluster.sql(0, "SELECT state FROM whatif.nodes ORDER BY address"))
    return count


subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16G", "lab", lab.LAB], check=True)  # so that no disk sets the pace
with ThreadPoolExecutor(len(LOSSES)) as pool: control, *trials = pool.map(commits, LOSSES, [15432, 15532])
assert control >= 17, "the control fails"
lab.verdict(min(trials) < 0.85 * control, f"{trials} commits where nobody steps aside, and {control} where a node does")

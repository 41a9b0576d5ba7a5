"""Writes crawl while the links between two zones of three lose packets. Needs nft.

Promise: docs/operating.md, Slow nodes: a node "whose links keep losing packets" limps, and no write waits for it.
What happens: six nodes, and some links lose 30% of their packets. A client inserts single rows on node 0.
- The control: all links of node 5. It limps, and there are about three commits a second.
- Only the links between two zones. None limps, and there are hardly any.
Cause: `Links::are_lossy` (cluster/src/control/links.rs) wants three lossy links of four, and each end has two.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
import lab

CASES = {  # the nodes' zones, and the two ends of the lossy links
    "control": ("abcabc", [5], range(5)),
    "one_link": ("abcabc", [2, 5], [0, 3]),
}


def commits(name, port):
    """Those that are acknowledged from 25 to 42 s after the trouble began."""
    zones, near, far = CASES[name]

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
        loss = f"ct mark {port} numgen random mod 100 < 30 drop"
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
with ThreadPoolExecutor(len(CASES)) as pool: control, *trials = pool.map(commits, CASES, [15432, 15532])
assert control >= 17, "the control fails"
lab.verdict(min(trials) < control / 4, f"{trials} commits where nobody steps aside, and {control} where a node does")

"""With --etcd, one zone that cannot reach etcd stops every read and write in the other zones too, for as long as it lasts.

Promise: docs/operating.md, Zones: with three zones or more "the loss of any one loses nothing, and scenarios go on. Writes resume within
30 s, if four nodes are left."
What happens: nine nodes lie in three zones, whose addresses follow one another. The three nodes of the first zone lose their way to the
operator's etcd, but not to the other nodes. The six others reach etcd and each other, and yet refuse everything with WI002. The same cut
of the last zone does no harm.
Cause: `errand::delegates` (cluster/src/catalog/errand.rs) names the group's first three nodes whatever their zones, and `CatalogClient::race`
asks nobody else, not even the node itself, while `DELEGATES_AT_ONCE` of them answer pings. A delegate never gives an errand up. Without
voters no node calls etcd by itself, so there is no controller to mark the three as down.
"""
import subprocess
import time
from lab import WHATIF, Cluster, failed, must, verdict

ZONES, CUT_GROUP, PATIENCE = "aaabbbccc", 4242, 50
SCENARIO = "WHAT IF (UPDATE sales SET amount = amount * 2) SELECT total FROM totals"


def outcomes(name, port, cut_zone):
    url = f"http://127.0.0.1:{port + 98}"

    class OnEtcd(Cluster):
        def start(self, *nodes):
            for i in nodes:
                mark = ["setpriv", "--clear-groups", "--regid", str(CUT_GROUP)] if ZONES[i] == cut_zone else []
                flags = ["--data", self.data(i), "--sql", f"127.0.0.1:{port + i}", "--peer", self.peer(i), "--nodes", str(self.n), "--etcd", url,
                         "--credentials", f"{self.dir}/credentials", "--zone", ZONES[i], "--memory-mib", "512"]
                log = open(self.data(i) + ".log", "a")
                self.procs[i] = subprocess.Popen([*mark, WHATIF, "node", *flags], stdout=log, stderr=log, start_new_session=True)

    cluster = OnEtcd(name, len(ZONES), port)
    etcd = subprocess.Popen(["etcd", "--data-dir", cluster.dir + "/etcd", "--listen-client-urls", url, "--advertise-client-urls", url,
                             "--listen-peer-urls", f"http://127.0.0.1:{port + 99}", "--auto-compaction-retention", "1m"], stderr=subprocess.DEVNULL)
    with cluster:
        must(cluster.connect(4), "CREATE TABLE sales AS SELECT i AS id, 1 AS amount FROM generate_series(1, 1000) i")
        must(cluster.connect(4), "CREATE CAPTURE totals AS SELECT sum(amount) AS total FROM sales ALLOW (UPDATE sales SET amount)")
        cluster.whole(), time.sleep(16)  # until no node keeps a stand-in from its start
        assert cluster.sql(4, "SELECT survives_a_zone FROM whatif.health") == [(True,)]
        rule = f"meta skgid {CUT_GROUP} tcp dport {port + 98} drop"
        subprocess.run(["nft", f"table inet {name} {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
        time.sleep(10)
        end = time.time() + PATIENCE
        while True:
            got = [cluster.sql(4, SCENARIO), cluster.sql(5, "INSERT INTO sales VALUES (0, 0)")]
            print(f"zone {cut_zone} is cut from etcd:", got)
            if not any(map(failed, got)) or time.time() > end: break
        etcd.kill()
    return got


assert outcomes("control", 15432, "c") == [[(2000,)], "INSERT 0 1"]
verdict(any(map(failed, outcomes("trial", 15532, "a"))), "two healthy zones refuse everything while the third cannot reach etcd")

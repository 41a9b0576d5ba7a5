"""With no fault at all, nodes lose their leases and refuse reads, once a few thousand names change beside open transactions.

Promise: docs/promises.md: WI002 comes only when something is unreachable, and "no statement stops the others".
What happens: on twelve healthy nodes, each has one client that is idle in a transaction. 3,600 views are dropped. From then on the
delegate and its stand-ins are marked down one after another, and a SELECT there waits for seconds or gets WI002 "the catalog is
unreachable". It goes on for as long as the transactions stay open. Without those transactions the same drops do no harm.
Cause: a heartbeat lists every superseded manifest that its node holds (`CatalogClient::heartbeat`, cluster/src/catalog/lease.rs), about
70 bytes each, and an open transaction holds those of all names. `Delegate::take_batch` (catalog/delegate.rs) bounds a batch by its count
of heartbeats and not by their bytes. etcd refuses a request of over 1.5 MiB, and `Etcd::send_in_turn` sends it again without end, while
the delegate's own heartbeat waits in it or behind it.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from lab import LAB, Cluster, failed, must, timed, verdict

NODES, LOTS, VIEWS = 12, 6, 600


def troubles(cluster, with_transactions):
    def create(lot): must(cluster.connect(lot), ";".join(f"CREATE VIEW v{lot}_{i} AS SELECT 1" for i in range(VIEWS)))
    with ThreadPoolExecutor(LOTS) as pool: list(pool.map(create, range(LOTS)))
    clients = [cluster.connect(node) for node in range(NODES)]
    for client in clients: must(client, "BEGIN; SELECT * FROM t" + ("" if with_transactions else "; COMMIT"))
    for lot in range(LOTS): must(cluster.connect(4), "DROP VIEW " + ",".join(f"v{lot}_{i}" for i in range(VIEWS)))

    def read(node):
        bad, end = [], time.time() + 30
        while time.time() < end:
            answer, seconds = timed(cluster.sql, node, "SELECT * FROM t")
            if failed(answer) or seconds > 5: bad.append((node, answer, seconds))
            time.sleep(0.5)
        return bad
    with ThreadPoolExecutor(NODES) as pool: return sum(pool.map(read, range(NODES)), [])


subprocess.run(["mount", "-t", "tmpfs", "none", LAB], check=True)  # only so that the views are made sooner
with Cluster(n=NODES, flags=["--memory-mib", "700"]) as cluster:
    cluster.whole()
    must(cluster.connect(), "CREATE TABLE t AS SELECT 1 AS a")
    control = troubles(cluster, False)
    assert not control, control
    print("without open transactions, every read is answered at once")
    found = troubles(cluster, True)
print("with them (node, answer, seconds):", *found, sep="\n  ")
verdict(found, "healthy nodes refuse reads, or wait for seconds, beside idle transactions")

"""One disk of five that is below its reserve has every write that is sent to its node refused with 53100.

Promise: docs/operating.md, When disks fill: below the reserve a node's "copies go to other nodes, and once too few have room, whatever
stores anything gets `53100`". docs/errors.md gives 53100 as "Too few disks have room", and not as an error after which to try another node.
What happens: four disks are nearly empty, and the fifth has 300 MiB free. That node is `up` and passes `/readyz`, so clients go on
being sent to it. There an `INSERT` of one row, a capture and even a `REVOKE` get 53100, with the hint to drop something or add nodes.
Cause: `Replicator::stage_bytes` (cluster/src/replication/copies.rs), and probably the loader, store each new file, also the manifest, on the
coordinator's own disk before any other node is asked for a copy.
"""
import os
import shutil
import time
import urllib.request
import lab

SHORT = 4


def refusals(node):
    writes = ["INSERT INTO sales VALUES (1)", "CREATE OR REPLACE CAPTURE totals AS SELECT count(*) FROM sales", "REVOKE SELECT ON sales FROM ann"]
    lab.must(cluster.connect(0), "GRANT SELECT ON sales TO ann")
    print(f"node {node}:", outcomes := [cluster.sql(node, text) for text in writes])
    return sum(map(lab.failed, outcomes))


cluster = lab.Cluster(n=5, flags=["--memory-mib", "800"])
lab.mount_disk(cluster.data(SHORT))
cluster.start(*range(SHORT)), cluster.start(SHORT, extra=["--http", "127.0.0.1:15999"]), cluster.wait(*range(5)), cluster.whole()
lab.must(db := cluster.connect(0), "CREATE TABLE sales (amount integer)"), lab.must(db, "CREATE ROLE ann")
assert not refusals(SHORT), "the control fails"
with open(f"{cluster.data(SHORT)}/filler", "wb") as filler: os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(cluster.data(SHORT)).free - (300 << 20))
time.sleep(10)
elsewhere, there = refusals(0), refusals(SHORT)
print(cluster.sql(0, "SELECT state FROM whatif.nodes"), "/readyz:", urllib.request.urlopen("http://127.0.0.1:15999/readyz").status)
cluster.kill(*range(5))
lab.verdict(elsewhere + there, f"with four empty disks, {there} of 3 writes are refused on the fifth node, and {elsewhere} on another")

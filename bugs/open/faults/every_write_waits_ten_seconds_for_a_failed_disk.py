"""While one node of five runs on a failed disk, every write on the other nodes takes ten seconds, for as long as that node runs.

Promise: docs/operating.md: "A node whose disk fails or stalls … loses its shards like a lost one", and is shown as `limping`, for which "no
write or scenario on another node waits". docs/promises.md: "No write waits for a node that limps", but for a second or two.
What happens: node 3's file system is shut down. Long after it has lost its shards and its vote, each INSERT of one row on node 0 takes
the whole `unreachable_timeout`, and then succeeds. Once node 3 is killed, the same INSERT takes a fraction of a second.
Cause: `Write::conclude` (cluster/src/commit/write.rs) waits for `at_strength`, which wants `Map::voters_possible()` voters
(placement/zones.rs). That counts every node that is up, also one that is ailing or cannot run etcd. So it is 5, and is never reached.
"""
import fcntl
import os
import struct
import time
from lab import Cluster, mount_disk, must, timed, verdict

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def quickest_insert(client): return min(timed(must, client, "INSERT INTO t VALUES (1)")[1] for _ in range(3))


cluster = Cluster(n=5, flags=["--memory-mib", "512"])
mount_disk(cluster.data(3))
with cluster:
    cluster.whole()
    client = cluster.connect()
    must(client, "CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) i")
    fcntl.ioctl(os.open(cluster.data(3), os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
    state, end = f"SELECT state, voter, shards FROM whatif.nodes WHERE address = '{cluster.peer(3)}'", time.time() + 90
    while must(client, state)[0][2] > 0 and time.time() < end: time.sleep(1)
    print("node 3:", must(client, state))
    ailing = quickest_insert(client)
    cluster.kill(3)
    time.sleep(10)
    dead = quickest_insert(client)
print(f"the quickest of three inserts takes {ailing} s beside the failed disk, and {dead} s once its node is dead")
assert dead < 3
verdict(ailing > 8, "every write waits for a node that can never vote")

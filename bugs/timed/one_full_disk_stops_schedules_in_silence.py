"""One full disk of six stops the scheduled refreshes of some captures for as long as it is full, and `refresh_error` stays NULL.

Promise 40: "With REFRESH EVERY, a capture refreshes itself … Failures are retried, and shown in refresh_error." docs/operating.md: below its
reserve a node's "copies go to other nodes", and writes get 53100 only "once too few have room".
What happens: twelve captures have a schedule of 2 s. One node's disk is filled, and a row is inserted. The captures that this node answers for
stay stale, with a NULL `refresh_error`, while `under_replicated` is 0 and every node is up. The control is a REFRESH CAPTURE of the same captures
through another node, with the disk still full: it succeeds.
Cause: `Cluster::answers_for` (cluster/src/cluster.rs) gives a name's chores to its first holder that is up, whatever its room, and no other node looks.
A refresh fails there with 53100 (as in one_short_disk_refuses_its_clients_writes, but here no client can choose another node). `note_failure` (capture/src/build/schedule.rs)
is a write through the same disk, and fails too. 53100 is not `is_passing` (session/src/upkeep.rs), so the pause also grows to ten minutes.
"""
import time
from lab import Cluster, fill_disk, mount_disk, must, verdict

VICTIM, STALE = 4, "SELECT name, refresh_error FROM whatif.captures WHERE stale AND state = 'committed'"


def stale_after_a_write(seconds):
    must(db, "INSERT INTO t VALUES (0)")
    end = time.time() + seconds
    while (stale := must(db, STALE)) and time.time() < end: time.sleep(1)
    return stale


cluster = Cluster(n=6, flags=["--memory-mib", "512"])
mount_disk(cluster.data(VICTIM))
with cluster:
    cluster.whole()
    db = cluster.connect()
    must(db, "CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) i")
    for k in range(12): must(db, f"CREATE CAPTURE c{k} AS SELECT count(*) AS n FROM t ALLOW (DELETE FROM t); ALTER CAPTURE c{k} REFRESH EVERY '2 seconds'")
    assert not stale_after_a_write(40), "the schedules do not work with nothing broken"
    fill_disk(cluster.data(VICTIM))
    stale = stale_after_a_write(45)
    print(f"45 s after a write: stale, with their errors, {stale}; under_replicated {must(db, 'SELECT under_replicated FROM whatif.health')}")
    for name, _ in stale: print(name, "through another node:", must(db, f"REFRESH CAPTURE {name}"))
verdict(stale, "one full disk stops schedules, in silence")

"""While one node's disk is stalled, the captures that it was to refresh are never refreshed: no other node steps in, and nothing says why.

Promise 40: "With REFRESH EVERY, a capture refreshes itself … Another node steps in for a lost one. Failures are retried, and shown in
refresh_error." docs/operating.md: "A node whose disk fails or stalls … loses its shards like a lost one."
What happens: six nodes, twelve captures with a schedule of 2 s. One disk is frozen, and a row is inserted through another node. The stalled node
loses its shards and its vote, and writes go on. But its captures stay stale, `running` and in `whatif.pending` for as long as the stall lasts (110 s were
tried), with a NULL `refresh_error`. The control kills the same node: within seconds the others refresh them.
Cause: the refresh begins its write, and then blocks on the node's own disk, with no bound (`Watchdog::unless_stalled` covers only others' requests).
The node's heartbeats go on naming that write, so the controller never fails it (`abandoned_writes`, control/controller.rs, ignores `is_ailing`). The next holder does
answer for the capture, but `Keeper::refresh` (session/src/upkeep.rs) gives way to whatever is pending, for ever.
"""
import os
import signal
import subprocess
import time
from lab import Cluster, mount_disk, must, run, verdict

VICTIM, STALE = 4, "SELECT name, refresh_error FROM whatif.captures WHERE stale AND state = 'committed'"


def until(is_done, seconds):
    end = time.time() + seconds
    while not is_done() and time.time() < end: time.sleep(1)
    return is_done()


cluster = Cluster(n=6, flags=["--memory-mib", "512"])
mount_disk(cluster.data(VICTIM))
with cluster:
    cluster.whole()
    db = cluster.connect()
    must(db, "CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) i")
    for k in range(12): must(db, f"CREATE CAPTURE c{k} AS SELECT count(*) AS n FROM t ALLOW (DELETE FROM t); ALTER CAPTURE c{k} REFRESH EVERY '2 seconds'")
    must(db, "INSERT INTO t VALUES (0)")
    assert until(lambda: run(db, STALE) == [], 40), "the schedules do not work with nothing broken"
    time.sleep(3)
    subprocess.run(["fsfreeze", "--freeze", cluster.data(VICTIM)], check=True)
    try:
        assert until(lambda: run(db, "INSERT INTO t VALUES (0)") == "INSERT 0 1", 60)
        state = f"SELECT state, shards FROM whatif.nodes WHERE address = '{cluster.peer(VICTIM)}'"
        assert until(lambda: run(db, state)[0][1] == 0, 120), "the stalled node keeps its shards"
        until(lambda: run(db, STALE) == [], 40)
        stale = must(db, STALE)
        print(f"40 s after the stalled node has become {must(db, state)}: stale {stale}, pending {must(db, 'SELECT name FROM whatif.pending')}")
        os.killpg(cluster.procs[VICTIM].pid, signal.SIGKILL)
        assert until(lambda: run(db, STALE) == [], 40), "nobody steps in for a dead node either"
        print("once it is killed, none is stale")
    finally: subprocess.run(["fsfreeze", "--unfreeze", cluster.data(VICTIM)], check=True)
verdict(stale, "a stalled disk stops the schedules of its node's captures")

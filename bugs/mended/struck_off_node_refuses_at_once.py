"""A retired node that wakes to find itself off the map gives WI002 at once.

Promise (docs/promises.md): "`WI002` comes only after `unreachable_timeout`". It rests on a race with the node's exit.

Cause: `ScratchWrites::begin` (crates/cluster/src/replication/scratch.rs) calls that state unreachable. The node is about to stop, which is 57P01.
"""
import signal, subprocess, threading, time
from lab import WHATIF, Cluster, must, run, timed, verdict

JOIN = "SELECT count(*) FROM t a JOIN t b ON b.id = a.next"

with Cluster(n=6, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    connection, outcomes = c.connect(5), []
    must(connection, "CREATE TABLE t AS SELECT i AS id, i + 1 AS next FROM generate_series(1, 20000) i; SET gather_limit_rows = 0")
    c.kill(5, sig=signal.SIGSTOP)
    subprocess.run([WHATIF, "cluster", "retire", c.peer(5), "--via", c.peer(0), "--credentials", f"{c.dir}/credentials"], check=True)
    end = time.time() + 60
    while c.sql(0, "SELECT nodes FROM whatif.health") != [(5,)] and time.time() < end: time.sleep(0.5)
    threading.Timer(0.2, lambda: c.kill(5, sig=signal.SIGCONT)).start()
    while not connection.closed and len(outcomes) < 20: outcomes.append(timed(run, connection, JOIN))
print(*outcomes[:3], sep="\n")
verdict(any("WI002" in str(outcome) and seconds < 9 for outcome, seconds in outcomes), "WI002 comes before unreachable_timeout")

"""On 26 nodes, a large query that is stopped just as it is sent out keeps holders busy for twelve more seconds. No fault is needed.

Promise: P66 (a cancel or timeout stops a statement on every node within 5 s).
What happens: the query is sent again and again with timeouts of 1 to 8 ms. After one of them a core stays busy for 12 s. After a timeout of 200 ms none does,
  and none does on 24 nodes, which have no relays.
Cause: cluster/src/gather/retention.rs. `CancelGuard` sends `Forget` straight to the holders, where it overtakes the request that goes through a
  relay. `Retention::forget` remembers nothing, so the late request is retained, and `LONG.runs_on_for` keeps it running without a caller.
"""

import time
import lab

# Every holder has a few dear rows.
QUERY = "SELECT count(*) FROM t, generate_series(1, CASE WHEN k % 10000 = 0 THEN 2000000000 ELSE 0 END) g WHERE md5((g + k)::text) < '8'"

with lab.Cluster(n=26, flags=["--memory-mib", "400"]) as cluster:
    sql = cluster.connect(7)
    lab.must(sql, "CREATE TABLE t (k bigint) DISTRIBUTED BY (k); INSERT INTO t SELECT generate_series(1, 1500000)")
    cluster.whole(), time.sleep(2)

    def busiest(seconds):
        """The most cores that any node takes meanwhile."""

        def ticks():
            return [
                sum(map(int, open(f"/proc/{process.pid}/stat").read().split()[13:15]))
                for process in cluster.procs.values()
            ]

        before = ticks()
        time.sleep(seconds)
        return max(b - a for a, b in zip(before, ticks(), strict=False)) / 100 / seconds

    def runs_on(timeout_ms):
        lab.must(sql, f"SET statement_timeout = {timeout_ms}")
        assert lab.run(sql, QUERY).startswith("ERROR 57014")
        stopped = time.time()
        while time.time() < stopped + 15 and busiest(0.25 if time.time() < stopped + 1 else 1) > 0.15:
            pass
        return time.time() - stopped

    assert runs_on(200) < 5, "the control fails"
    longest, end = 0, time.time() + 45
    while longest < 7 and time.time() < end:
        for timeout_ms in range(1, 9):
            longest = max(longest, seconds := runs_on(timeout_ms))
            if seconds > 7:
                print(f"after a timeout of {timeout_ms} ms, a node was busy for {seconds:.1f} s")
                break
lab.verdict(longest > 7, "a stopped query runs on")

"""On an idle cluster, a query of 5 ms waits for all its `queue_timeout` while one long statement with the same words runs.

Promise: P154 (a statement of over 2 s holds up no other; work of under 32 ms passes all scans).
What happens: the two differ only in a number. By default the quick one is held for 1 s. A session that has raised `queue_timeout`, so as not
  to be refused, is held for that long or until the other ends. The same query with another alias is answered at once.
Cause: `Ledger::objection` in cluster/src/gate/ledger.rs gives `Ruling::Later` while any booking of the shape is unmeasured, also one that has
  long stood aside. `offer` prices the newcomer at half that booking's age, so it is no longer light. A shape leaves out all values (`ticket.rs`).
"""

import threading
import time
import lab


def query(rounds, alias="n"):
    return f"SELECT count(*) AS {alias} FROM t, generate_series(1, k % 1 + {rounds}) g WHERE md5((g + k)::text) < '8'"


with lab.Cluster(n=3, flags=["--memory-mib", "1024"]) as cluster:
    slow, quick = cluster.connect(0), cluster.connect(1)
    lab.must(
        slow,
        "CREATE TABLE t (k bigint) DISTRIBUTED BY (k); INSERT INTO t SELECT generate_series(1, 60); SET statement_timeout = '15s'",
    )
    lab.must(quick, "SET queue_timeout = '10s'")
    running = threading.Thread(target=lambda: print("the long one:", lab.timed(lab.run, slow, query(2_000_000_000))))
    running.start(), time.sleep(3)
    right, other = lab.timed(lab.must, quick, query(2, "m"))
    rows, same = lab.timed(lab.run, quick, query(2))
    print(f"with another alias: {other} s, {right}\nwith the same words: {same} s, {rows}")
    running.join()
    assert other < 2, "the control fails"
lab.verdict(rows != right or same > other + 3, "a long statement holds up a quick one of its shape")

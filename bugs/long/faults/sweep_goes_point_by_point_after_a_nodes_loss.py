"""With one of five nodes down, a sweep that takes under a second goes over a minute without a reply.

Promise: P50 (with two down no declared scenario waits 2 s longer) and P55 (a reply within 60 s).
What happens: earlier sweeps have had a level cached that lies beside its shards. The dead node's pieces are gone, so the sweep's one plan
  fails with a lost level, and all its 100,000 points are then asked one by one. The same sweep, with the same node down, takes under
  a second from the committed level. All settings are the defaults.
Cause: `Subject::plan` in capture/src/explore/together.rs takes `levels::for_scenario(…, true)`, whose caller is to call `forget_sharded`
  and ask again without such levels. It does neither: `unless_final` takes `Cause::LostLevel` to `Fallback::PointByPoint` (fallback/src/lib.rs).
"""

import time
import lab

TABLE = """CREATE TABLE calls (id bigint, customer bigint, kind integer, seconds integer, discount numeric(6,5)) DISTRIBUTED BY (customer);
INSERT INTO calls SELECT g, g % 150001, g % 3, g % 997, (g % 3) / 10.0 FROM generate_series(1, 4500000) g"""
CAPTURE = (
    "CREATE CAPTURE bills AS SELECT customer, sum(seconds * (1 - discount)) AS total FROM calls GROUP BY 1 ALLOW (ALL)"
)
SWEEP = "WHAT IF (UPDATE calls SET discount = $d WHERE kind = 1) SWEEP $d FROM 0 TO 0.99999 STEP 0.00001 SELECT sum(total) FROM bills"

with lab.Cluster(n=5, flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLE), lab.must(sql, CAPTURE), lab.must(sql, "SET statement_timeout = '61s'")

    def sweep(when):
        rows, seconds = lab.timed(lab.run, sql, SWEEP)
        print(f"{when}: {seconds} s, {rows if lab.failed(rows) else f'{len(rows)} rows'}")
        return rows, seconds

    right, _ = sweep("healthy")
    for _ in range(20):  # until the level is made
        if lab.must(sql, "TABLE whatif.cached_levels"):
            break
        time.sleep(0.5), lab.run(sql, SWEEP)
    rows, healthy = sweep("healthy, from the cached level")
    assert cluster.whole() is not None and rows == right and len(right) == 100_000, "the control fails"

    cluster.kill(4)
    lab.must(sql, "SET level_cache = off")
    rows, committed = sweep("one node down, from the committed level")
    assert rows == right, "the control fails"
    lab.must(sql, "RESET level_cache")
    rows, seconds = sweep("one node down")
lab.verdict(
    rows != right or seconds > 2 * (healthy + committed) + 4, "after a node's loss a sweep is asked point by point"
)

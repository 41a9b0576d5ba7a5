"""The migration binds each view that has a question twice for every schema, also an empty one, and nothing is served meanwhile.

Promise: 94 gives no bound in time. But docs/operating.md, Upgrading, says that the migration rewrites only records, and lists what it waits
for: a lease of 7 to 20 s, old nodes, and what a write needs. docs/access.md suggests a schema for each analyst, of whom the brief has 40.
What happens: beside 40 schemas, each view of a sweep takes about half a second of one core: 200 kept a node down for two minutes.
Cause: committed_columns in session/src/view_columns.rs tries two search paths for each schema, each at all of points_for, also for a
question that has no string and so follows no path. record_calls in migrate/src/entries.rs takes the views in turn, and commits after the last.
Control: the same views without the empty schemas. Processor time is compared, so a busy machine does no harm.
"""
import os
import sys

import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b1025e53 (version 0.4.0)")
SWEEP = "WHAT IF (UPDATE plans SET rate = rate * $f WHERE plan_id = $p) SWEEP $f IN (1, 2), $p IN (1, 2) SELECT sum(revenue) FROM revenue"


def cost(schemas):
    cluster = lab.Cluster(flags=["--memory-mib", "1024"])
    cluster.program[0] = EARLIER
    with cluster:
        cluster.larkspur(1000)
        with cluster.connect() as db:
            for i in range(schemas): lab.must(db, f"CREATE SCHEMA analyst_{i}")
            for i in range(60): lab.must(db, f"CREATE VIEW v{i} AS SELECT * FROM ({SWEEP}) s")
            before = lab.must(db, "TABLE v0")
        cluster.kill(0), cluster.program.clear(), cluster.start(0)
        is_up, down = lab.timed(cluster.wait, 0, within=300)
        with open(f"/proc/{cluster.procs[0].pid}/stat") as stat: ticks = sum(map(int, stat.read().split()[13:15]))
        assert is_up and lab.same(cluster.sql(0, "TABLE v0"), before)
    seconds = ticks / os.sysconf("SC_CLK_TCK")
    print(f"{schemas} schemas: down for {down} s, with {seconds} s of processor time")
    return seconds


control = cost(0)
assert control < 5, "the control fails"
lab.verdict(cost(40) > max(5, 10 * control), "empty schemas multiply the migration's time")

"""The upgrade refuses a view over what_if(), though the call's statements mean what they did.

Promise: 94. Before 37420a27 both views gave their old answers after the upgrade.
What happens: 55000, if the call names a scenario with a list of names over a COMPARE (the scenario itself is converted, and
answers rightly), or if a statement takes the COMPARE's columns by name and has a list for something else.
Cause: `recorded` (migrate/src/calls.rs) now hands the whole call to `moved_inside` (session/src/view_columns.rs). That looks
into named scenarios too, and takes any list in a statement for one over the question.
Control: the columns by name, and no list.
"""
import os
import signal
import sys

import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b1025e53 (version 0.4.0)")
QUESTION = "(COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c"
STATEMENTS = [
    f"UPDATE l SET cost = (SELECT cost_baseline + 1 FROM {QUESTION})",
    f"UPDATE l SET cost = (SELECT cost_baseline + x FROM {QUESTION}, (VALUES (1)) z (x))",
    "SCENARIO s",
]

cluster = lab.Cluster(flags=["--memory-mib", "1024"])
cluster.program[0] = EARLIER
with cluster:
    with cluster.connect() as db:
        lab.must(db, "CREATE TABLE l AS SELECT 1 AS plan, 7 AS cost")
        lab.must(db, "CREATE CAPTURE by_plan AS SELECT plan, sum(cost) AS cost FROM l GROUP BY plan ALLOW (ALL)")
        lab.must(db, f"CREATE SCENARIO s AS (UPDATE l SET cost = (SELECT d + 1 FROM {QUESTION} (a, b, c, d)))")
        for number, statement in enumerate(STATEMENTS):
            lab.must(db, f"CREATE VIEW v{number} AS SELECT cost FROM what_if('by_plan', '{statement}')")
            assert lab.must(db, f"TABLE v{number}") == [(8,)]
    cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    control, *others = [cluster.sql(0, f"TABLE v{number}") for number in range(len(STATEMENTS))]
    assert control == cluster.sql(0, "SELECT cost FROM s.by_plan") == [(8,)], "the control fails"
print(*others, sep="\n")
lab.verdict(any(map(lab.failed, others)), "the upgrade refuses a view that would answer as before")

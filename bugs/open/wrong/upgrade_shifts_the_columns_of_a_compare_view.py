"""After the upgrade, a view that names the columns of a COMPARE shows the difference under the name of the baseline.

Promise: docs/promises.md: an upgrade changes no answer. docs/operating.md, Upgrading: "What cannot be carried over with certainty is
marked". CHANGELOG.md tells that COMPARE pairs rows otherwise, but not that a stored view's columns silently get other values.
What happens: 0.2.3 gave three columns for a number that is a group's key, and 0.4 gives one. The view's list of names goes by place,
so its column `baseline` turns from 20 to 2. There is no error, no notice, and no line in the migration's log.
Cause: crates/migrate/src/steps: no step writes the old keys into a stored COMPARE without BY, or compares a view's columns as bound
today with the stored ones (Entry::table) and sets View::refusal.
"""
import os
import signal
import sys

import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b3086fd (version 0.2.3)")
COMPARE = "SELECT * FROM (WHAT IF (UPDATE calls SET fee = 11) COMPARE {} SELECT * FROM fees) c"
NAMES = "region, plan_then, plan_now, plan_moved, baseline"

cluster = lab.Cluster(flags=["--memory-mib", "1024"])
cluster.program[0] = EARLIER
with cluster:
    for text in [
        "CREATE TABLE calls AS SELECT 'region ' || g % 2 AS region, g % 2 AS plan, 10 AS fee FROM generate_series(1, 4) g",
        "CREATE CAPTURE fees AS SELECT region, plan, sum(fee) AS fee FROM calls GROUP BY 1, 2 ALLOW (UPDATE calls SET fee)",
        f"CREATE VIEW with_by ({NAMES}) AS {COMPARE.format('BY (region)')}",
        f"CREATE VIEW without_by ({NAMES}) AS {COMPARE.format('')}",
    ]:
        lab.must(cluster.connect(), text)
    print("0.2.3:", before := lab.must(cluster.connect(), "SELECT region, baseline FROM without_by"))
    cluster.kill(0, sig=signal.SIGTERM)
    cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    assert lab.same(cluster.sql(0, "SELECT region, baseline FROM with_by"), before), "the control, with BY, fails"
    print("now:  ", after := cluster.sql(0, "SELECT region, baseline FROM without_by"))
    lab.verdict(not lab.failed(after) and not lab.same(after, before), "a view's column has other values after the upgrade")

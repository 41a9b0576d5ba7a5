"""Another session retypes a column under a temporary view, whose `a / b` then gives 0.5 for 0.

Promise: P36, P24. No column under a view can be retyped, and a mismatch is an error. To refuse the change, or the reading, would be right.
Cause: a temporary view is not in the catalog, so `Transaction::views_over` (crates/tables/src/views.rs) and `dependents` (crates/session/src/drop.rs) miss it
in other sessions. Its bindings have no types, and `functions_as_stored` (crates/tables/src/functions.rs) takes any overload once its own is gone.
"""

import lab

CHANGE = "ALTER TABLE t ALTER a TYPE numeric"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    own, other = cluster.connect(), cluster.connect()
    (
        lab.must(own, "CREATE TABLE t (a integer, b integer); INSERT INTO t VALUES (1, 2)"),
        lab.must(own, "CREATE TEMP VIEW mine AS SELECT a / b AS q FROM t"),
    )
    assert lab.failed(lab.run(own, CHANGE)) and lab.run(own, "TABLE mine") == [(0,)], "the control fails"
    changed, got = lab.run(other, CHANGE), lab.run(own, "TABLE mine")
    print(f"{changed}\nwe give {got}\nright   [(0,)], or an error")
lab.verdict(got != [(0,)] and not lab.failed(got), "a temporary view changes its meaning")

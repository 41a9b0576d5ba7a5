"""The upgrade still shifts a list of names over a COMPARE, if that is in a statement of what_if()'s string.

Promise: 24. upgrade_shifts_a_list_of_names_inside_a_string is marked mended.
What happens: a view of 0.4 gives 7, and 0 after the upgrade, with no error. The fourth column of the COMPARE was the
baseline's cost, and is now the difference.
Cause: not found yet. See `moved_inside` in session/src/view_columns.rs.
Control: the same list in the string of answer(), which is refused after the upgrade.
"""
import os
import signal
import sys

import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b1025e53 (version 0.4.0)")
LISTED = "SELECT max(d) FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c (a, b, c, d)"


def changes(query):
    cluster = lab.Cluster(flags=["--memory-mib", "1024"])
    cluster.program[0] = EARLIER
    with cluster:
        with cluster.connect() as db:
            lab.must(db, "CREATE TABLE l AS SELECT 1 AS plan, 7 AS cost")
            lab.must(db, "CREATE CAPTURE by_plan AS SELECT plan, sum(cost) AS cost FROM l GROUP BY plan ALLOW (ALL)")
            lab.must(db, f"CREATE VIEW v AS {query}")
            before = lab.must(db, "TABLE v")
        cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
        assert cluster.wait(0)
        print(before, "->", after := cluster.sql(0, "TABLE v"))
    return after != before and not lab.failed(after)


assert not changes(f"SELECT * FROM answer('{LISTED}')"), "the control fails"
shows = changes(f"SELECT cost FROM what_if('by_plan', 'UPDATE l SET cost = ({LISTED})')")
lab.verdict(shows, "the upgrade changes the answer of a view")

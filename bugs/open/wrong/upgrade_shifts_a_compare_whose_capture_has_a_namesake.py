"""The upgrade from 0.4 silently shifts a list of names over a COMPARE, if its capture has a namesake in another schema.

Promise: 94: an upgrade changes no answer, and what is in doubt is marked.
What happens: a view and a scenario take the fourth column of answer('COMPARE …'). That was the scenario's cost, 7.
After the upgrade it is the difference, 0. Without the namesake, which nothing reads, both get 55000.
Cause: `committed_columns` (session/src/view_columns.rs) gives no columns if the schemas disagree. `is_in_doubt` in
`recorded` (migrate/src/calls.rs) looks only at the calls that have columns, so such a call is never in doubt.
"""
import os
import signal
import sys
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b1025e53 (version 0.4.0)")
QUERY = "SELECT d FROM answer('COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q') c (a, b, c, d)"
OWN = ["CREATE TABLE l AS SELECT 1 AS plan, 100 AS revenue, 7 AS cost",
       "CREATE CAPTURE by_plan AS SELECT plan, sum(cost) AS cost FROM l GROUP BY plan ALLOW (ALL)",
       f"CREATE VIEW v AS {QUERY}",
       f"CREATE SCENARIO same AS (UPDATE l SET cost = ({QUERY}))"]
NAMESAKE = ["CREATE SCHEMA fin", "CREATE CAPTURE fin.by_plan AS SELECT plan, sum(revenue) FROM l GROUP BY plan"]
ASKED = ["TABLE v", "WHAT IF (SCENARIO same) SELECT cost FROM by_plan"]


def changes(others):
    cluster = lab.Cluster(flags=["--memory-mib", "1024"])
    cluster.program[0] = EARLIER
    with cluster:
        with cluster.connect() as db:
            for text in OWN + others: lab.must(db, text)
            before = [lab.must(db, text) for text in ASKED]
        cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
        assert cluster.wait(0)
        print(before, "->", after := [cluster.sql(0, text) for text in ASKED])
    return any(now != then and not lab.failed(now) for then, now in zip(before, after, strict=False))


assert not changes([]), "the control fails"
lab.verdict(changes(NAMESAKE), "the upgrade changes the answers of views and a scenario")

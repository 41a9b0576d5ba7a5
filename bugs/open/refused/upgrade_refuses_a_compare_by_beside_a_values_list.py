"""The upgrade from 0.4 refuses sound views and scenarios that have a COMPARE, and elsewhere `(VALUES …) v (p, r)`.

Promise: 94: an upgrade loses nothing and changes no answer.
What happens: they take the COMPARE's columns by name, and BY has fixed its keys, so nothing can have shifted. Yet they
get 55000. The scenario's error blames its table. With `(SELECT 1 AS p, 5 AS r) v` they answer as before.
Cause: `may_go_by_place` (migrate/src/steps/comparisons.rs) takes any list of names for one over the question.
`is_in_doubt` (migrate/src/calls.rs) ignores BY, and counts any later word `distinct`, or `what`, and any word that is
some view's name, though here it is a column's.
"""
import os
import signal
import sys
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b1025e53 (version 0.4.0)")
HEAD = "WHAT IF (UPDATE l SET cost = r FROM {0} WHERE p = plan) COMPARE BY (plan)"
SETUP = ["CREATE TABLE l AS SELECT 1 AS plan, 100 AS customer, 7 AS cost",
         "CREATE CAPTURE by_plan AS SELECT plan, sum(cost) AS cost FROM l GROUP BY plan ALLOW (ALL)",
         f"""CREATE VIEW changed AS SELECT plan, sum_scenario
             FROM ({HEAD} SELECT plan, sum(cost), count(DISTINCT customer) FROM l GROUP BY plan) c""",
         "CREATE VIEW cost AS SELECT sum(cost) FROM l",
         f"CREATE SCENARIO s AS (UPDATE l SET cost = (SELECT max(cost_scenario) FROM ({HEAD} TABLE by_plan) c))"]
ASKED = ["TABLE changed", "WHAT IF (SCENARIO s) TABLE by_plan"]


def changes(rates):
    cluster = lab.Cluster(flags=["--memory-mib", "1024"])
    cluster.program[0] = EARLIER
    with cluster:
        with cluster.connect() as db:
            for text in SETUP: lab.must(db, text.format(rates))
            before = [lab.must(db, text) for text in ASKED]
        cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
        assert cluster.wait(0)
        print(before, "->", after := [cluster.sql(0, text) for text in ASKED])
    return before != after


assert not changes("(SELECT 1 AS p, 5 AS r) v"), "the control fails"
lab.verdict(changes("(VALUES (1, 5)) v (p, r)"), "the upgrade refuses a sound view and a sound scenario")

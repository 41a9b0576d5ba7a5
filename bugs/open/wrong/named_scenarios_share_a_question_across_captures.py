"""A capture's figure under a named scenario changes when another capture is read beside it, under another scenario.

Promise: docs/sql.md: what_if() takes only its own scenario, "whatever surrounds" it.
What happens: `budget` was not made from plans, so its scenario's question reads today's top fee, 100. Beside `fees`,
whose scenario has the same question, it reads the 20 that `fees` has pinned.
Cause: language/src/parse/quoted.rs, what_if tags only the questions in the call's own text. Those of a named scenario
are written out later, so twins are asked once, with the captures of all calls (Scope::under_question).
"""
import lab

TOP = "(SELECT * FROM (WHAT IF () SELECT max(fee) FROM plans) q)"
PAIRS = [("dear.budget", "level.fees"), ("what_if('budget', 'SCENARIO dear')", "what_if('fees', 'SCENARIO level')")]

with lab.Cluster() as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans (fee integer); INSERT INTO plans VALUES (10), (20)")
    lab.must(db, "CREATE TABLE costs AS SELECT 7 AS cost")
    lab.must(db, "CREATE CAPTURE fees AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)")
    lab.must(db, "CREATE CAPTURE budget AS SELECT sum(cost) AS cost FROM costs ALLOW (ALL)")
    lab.must(db, f"CREATE SCENARIO level AS (UPDATE plans SET fee = {TOP})")
    lab.must(db, f"CREATE SCENARIO dear AS (UPDATE costs SET cost = {TOP})")
    lab.must(db, "UPDATE plans SET fee = fee * 5")
    for budget, _ in PAIRS:
        assert lab.must(db, f"SELECT cost FROM {budget} a, fees") == [(100,)], "the control"
    got = [lab.run(db, f"SELECT cost FROM {budget} a, {fees} b") for budget, fees in PAIRS]
    lab.verdict(got != [[(100,)]] * 2, f"100 alone, and {got} beside the other")

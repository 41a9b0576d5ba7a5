"""A sweep gets 42P02 though its input moves the shares of an attribution two questions down.

Promise: 21. The outer question sets the parameter, but the attribution within it also asks without that statement.
Cause: `Question::reach` (session/src/questions.rs) closes the parameters of inner attributions too.
Control: the same statements in one question.
"""

import lab

SWEEP, RAISE = "SWEEP $least IN (0, 30) SELECT * FROM", "UPDATE p SET fee = fee + 1"

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster, cluster.connect() as db:
    lab.must(db, "CREATE TABLE p (fee) AS VALUES (10), (20), (30)")
    lab.must(db, "CREATE CAPTURE f AS SELECT sum(fee) FROM p WHERE fee >= $least ALLOW (ALL; SET $least integer DEFAULT 0)")
    right = lab.must(db, f"{SWEEP} (WHAT IF (SET $least = 15; {RAISE}) COMPARE SHAPLEY TABLE f) q")
    inner = f"(WHAT IF ({RAISE}) COMPARE SHAPLEY TABLE f) z"
    got = lab.run(db, f"{SWEEP} (WHAT IF (SET $least = 15) SELECT * FROM {inner}) q")
lab.verdict(got != right, f"the sweep gives {got}")

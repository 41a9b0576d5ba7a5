"""A named scenario of 0.2.3 whose column was dropped and added again takes the new column after the upgrade.

Promise: docs/sql.md: named scenarios keep their meaning, and a mismatch is an error. docs/operating.md, Upgrading: "What cannot be carried
over with certainty is marked". CHANGELOG.md admits this exception.
What happens: the scenario changes a column that it never meant, with no error. The same steps on this version alone give an error.
Cause: probably the migration (crates/migrate) binds the scenario's names to the columns that have them at the upgrade.
"""
import os
import signal
import sys
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b3086fd (version 0.2.3)")
STEPS = ["CREATE TABLE plans (id int, fee int); INSERT INTO plans VALUES (1, 10)",
         "CREATE SCENARIO doubled AS (UPDATE plans SET fee = fee * 2)",
         "ALTER TABLE plans DROP COLUMN fee", "ALTER TABLE plans ADD COLUMN fee int", "UPDATE plans SET fee = 500"]


def outcome(first_program):
    cluster = lab.Cluster(flags=["--memory-mib", "512"])
    cluster.program[0] = first_program
    with cluster:
        for step in STEPS: lab.must(cluster.connect(), step)
        cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
        assert cluster.wait(0)
        lab.must(cluster.connect(), "CREATE CAPTURE fees AS SELECT sum(fee) AS total FROM plans ALLOW (UPDATE plans SET fee)")
        print(got := cluster.sql(0, "WHAT IF (SCENARIO doubled) SELECT total FROM fees"))
        return got


assert outcome(lab.WHATIF).startswith(("ERROR 55000", "ERROR 42702", "ERROR 42703")), "the control fails"
lab.verdict(not lab.failed(outcome(EARLIER)), "the scenario changes a column that it never meant")

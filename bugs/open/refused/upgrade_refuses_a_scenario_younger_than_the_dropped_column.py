"""The upgrade from 0.2.3 refuses scenarios that were made after their table last lost or converted a column.

Promise: docs/promises.md: an upgrade changes no answer. The page of scenario_of_0_2_takes_a_column_that_was_added_again
has as its cost only a scenario that is *older* than the change, and CHANGELOG.md only a column that was added again.
What happens: a table once lost some other column. A scenario is made later. Then the table is updated, reloaded, or
gets thirty small inserts. After the upgrade the scenario gets 55000. Before 95912c24 it answered.
The other way round, one that is made while a block drops and adds its column still takes the new column (`overlapped`).
Cause: `may_have_been_added_again` (migrate/src/identities/doubts.rs) dates the change by the table's oldest file, which
any rewrite or merge replaces. And a write's id tells when it began, not when it committed.
"""
import os
import signal
import sys
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b3086fd (version 0.2.3)")
TABLE = "CREATE TABLE {0} AS SELECT 1 AS id, 10 AS fee, 0 AS note"
SCENARIO = "CREATE SCENARIO of_{0} AS (UPDATE {0} SET fee = fee * 2)"
LATER = {
    "control": [],
    "updated": ["UPDATE {0} SET fee = 11"],
    "reloaded": ["TRUNCATE {0}", "INSERT INTO {0} VALUES (1, 3)"],
    "appended": ["INSERT INTO {0} VALUES (1, 3)"] * 30,
}
cluster = lab.Cluster(flags=["--memory-mib", "1024"])
cluster.program[0] = EARLIER
with cluster:
    with cluster.connect() as db, cluster.connect() as other:
        for table, later in LATER.items():
            for text in TABLE, "ALTER TABLE {0} DROP COLUMN note", SCENARIO, *later: lab.must(db, text.format(table))
        lab.must(db, TABLE.format("overlapped"))
        lab.must(db, "BEGIN; ALTER TABLE overlapped DROP fee; ALTER TABLE overlapped ADD fee int DEFAULT 500")
        lab.must(other, SCENARIO.format("overlapped")), lab.must(db, "COMMIT")
    cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    ask = lambda table: cluster.sql(0, f"WHAT IF (SCENARIO of_{table}) SELECT sum(fee) FROM {table}")
    print(got := {table: ask(table) for table in LATER}, "overlapped:", ask("overlapped"))
assert got["control"] == [(20,)], "the control fails"
lab.verdict(any(map(lab.failed, got.values())), "sound scenarios are refused after the upgrade")

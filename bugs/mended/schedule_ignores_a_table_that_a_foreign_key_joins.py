"""A capture with REFRESH EVERY stays stale for good after a write to a table that it pins for a foreign key, and judges scenarios by that table's old rows.

Promises: 40 (it refreshes itself once a table is written and it is that old) with 110 (it pins each table that a foreign key joins to its own, and is stale once that changes).
What happens: with a schedule of one second, `stale` is still true after 20 s, and there is no `refresh_error`. Deleting a plan that has since got a contract is
answered, where PostgreSQL gives 23503, and deleting one whose last contract has gone gets 23503.
Cause: `refresh_if_due` in session/src/upkeep.rs looks at `origin.tables`, and watches their names. The listing's `stale` also looks at `origin.constraints.linked`.
"""

import time
import lab

TABLES = """CREATE TABLE plans (plan integer PRIMARY KEY, fee integer); CREATE TABLE contracts (contract integer, plan integer REFERENCES plans);
INSERT INTO plans VALUES (1, 10), (2, 20); INSERT INTO contracts VALUES (7, 1)"""
QUERY = "SELECT sum(fee) FROM plans"


def follows(write):
    lab.must(ours, write), lab.must(oracle, write)
    end = time.time() + 20
    while (state := lab.must(ours, "SELECT stale, refresh_error FROM whatif.captures WHERE state = 'committed'")) != [
        (False, None)
    ] and time.time() < end:
        time.sleep(0.2)
    print(f"after {write}: stale and refresh_error are {state}")
    agrees = []
    for statement in "DELETE FROM plans WHERE plan = 1", "DELETE FROM plans WHERE plan = 2":
        got, right = lab.run(ours, f"WHAT IF ({statement}) TABLE fees"), lab.rerun(oracle, statement, QUERY)
        (
            print(f"  {statement}\n    we give {str(got)[:60]}\n    right   {str(right)[:60]}"),
            agrees.append(lab.same(got, right)),
        )
    return state == [(False, None)] and all(agrees)


with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    ours = cluster.connect()
    lab.must(ours, TABLES), lab.must(oracle, TABLES)
    (
        lab.must(ours, f"CREATE CAPTURE fees AS {QUERY} ALLOW (ALL)"),
        lab.must(ours, "ALTER CAPTURE fees REFRESH EVERY '1 second'"),
    )
    assert follows("UPDATE plans SET fee = fee + 1"), "the control fails"
    shows = not follows("UPDATE contracts SET plan = 2")
lab.verdict(shows, "a schedule does not follow a table that the capture pins for a foreign key")

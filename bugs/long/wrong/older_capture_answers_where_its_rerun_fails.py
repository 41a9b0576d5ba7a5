"""After the upgrade from 0.5, a capture answers a scenario on which its own rerun, a new capture and PostgreSQL fail. No doubt is shown.

Promise: P11 and P127, and the brief's second. E54 admits it.
What happens: a scenario makes a divisor 0 in a row of a `MATERIALIZED` query that the answer does not need. The older capture gives a sum, the rest 22012.
Cause: `bind_again` in crates/migrate/src/captures.rs compares plans by `is_kept_form` (crates/capture/src/meaning.rs), which first strips their side checks.
So `carry_over` keeps the terms, which have none, and gives no doubt.

`EARLIER` names the program of version 0.5. A rerun with a notice, or terms that are made again, both mend it.
"""

import os
import signal
import sys
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of version 0.5")
TABLES = "CREATE TABLE t (id integer, n integer, d integer); INSERT INTO t VALUES (1, 10, 1), (2, 20, 2), (3, 30, 3)"
QUERY = (
    "WITH shares AS MATERIALIZED (SELECT id, n / d AS share FROM t) SELECT sum(share) AS total FROM shares WHERE id > 1"
)
SOUND, FAILING = "UPDATE t SET d = 5 WHERE id = 2", "UPDATE t SET d = 0 WHERE id = 1"

cluster = lab.Cluster(flags=["--memory-mib", "512"])
cluster.program[0] = EARLIER
with lab.postgres() as oracle, cluster:
    lab.must(oracle, TABLES)
    with cluster.connect() as sql:
        lab.must(sql, TABLES), lab.must(sql, f"CREATE CAPTURE older AS {QUERY} ALLOW (UPDATE t SET d)")
    cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    sql = cluster.connect()
    lab.must(sql, f"CREATE CAPTURE newer AS {QUERY} ALLOW (UPDATE t SET d)")
    print(lab.must(sql, "SELECT name, reason, stale FROM whatif.captures"))

    def agrees(statement, capture):
        got, right = lab.run(sql, f"WHAT IF ({statement}) TABLE {capture}"), lab.rerun(oracle, statement, QUERY)
        print(f"{capture}: {statement}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert agrees(FAILING, "newer") and agrees(SOUND, "older"), "a control fails"
    shows = not agrees(FAILING, "older")
lab.verdict(shows, "a capture of 0.5 gives a figure where its rerun fails")

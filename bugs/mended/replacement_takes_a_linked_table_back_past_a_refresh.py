"""A slow CREATE OR REPLACE CAPTURE undoes an acknowledged REFRESH, for a table that the capture pins for a foreign key. A scenario is then judged by the old rows again.

Promises: 34 (once a refresh is acknowledged, no node answers the old way) with 110. docs/sql.md: CREATE starts again "if the capture that it replaces has meanwhile got later rows".
What happens: plan 2 gets a contract, and the capture is refreshed. Deleting that plan gets 23503, as in PostgreSQL. Then a replacement that began earlier commits, and
the same scenario is answered with a figure. If the query reads `contracts` itself, the replacement starts again, and all is well.
Cause: `has_passed` in capture/src/commit.rs compares `origin.tables`, and not `origin.constraints.linked`.
"""

import threading
import time
import lab


def stays_refreshed(schema, also):
    def connect():
        lab.must(own := cluster.connect(), f"SET search_path = {schema}, public")
        return own

    db, ask = connect(), "WHAT IF (DELETE FROM plans WHERE plan = 2) TABLE fees"
    lab.must(
        db,
        f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.plans (plan integer PRIMARY KEY, fee integer); CREATE TABLE {schema}.contracts (plan integer REFERENCES {schema}.plans);"
        "INSERT INTO plans VALUES (1, 10), (2, 20); INSERT INTO contracts VALUES (1)",
    )
    lab.must(db, f"CREATE CAPTURE fees AS SELECT sum(fee){also} FROM plans ALLOW (DELETE FROM plans)")
    slow = f"CREATE OR REPLACE CAPTURE fees AS SELECT sum(fee){also}, (SELECT max(md5(repeat(id::text, 200))) FROM big) FROM plans ALLOW (DELETE FROM plans)"
    (replacer := threading.Thread(target=lab.run, args=(connect(), slow))).start()
    time.sleep(0.5), lab.must(db, "INSERT INTO contracts VALUES (2)"), lab.must(db, "REFRESH CAPTURE fees")
    before = lab.run(db, ask)
    assert replacer.is_alive() and before.startswith("ERROR 23503"), f"the refresh did not come first: {before}"
    replacer.join()
    print(f"{schema}: after the refresh {before[:11]}, and after the replacement {str(after := lab.run(db, ask))[:60]}")
    return lab.same(before, after)


with lab.Cluster(flags=["--memory-mib", "2048"]) as cluster:
    lab.must(cluster.connect(), "CREATE TABLE big AS SELECT generate_series(1, 3000000) AS id")
    assert stays_refreshed("control", ", (SELECT count(*) FROM contracts)"), "the control fails"
    shows = not stays_refreshed("linked", "")
lab.verdict(shows, "a replacement takes a capture back to older rows of a table that a foreign key joins")

"""After the upgrade, PURGE runs a doubted capture's unsealed text over today's rows, and lifts the doubt. So it shows rows that its view hides, even new ones.

Promise: P11, P24, P72. docs/sql.md: a view "sees no name of the statement around it". A capture in doubt is not trusted until it is made right.
What happens: a capture of 0.6 has an outer column in place of its view's whole row, and the migration doubts it. A hidden row is inserted, and another is purged.
The capture now shows the new hidden row, and its reason is NULL. ALTER CAPTURE … ALLOW lifts the doubt too, and keeps the wrong rows.
Cause: both bind Origin::over_tables again, which has no seals, and store the result without doubts. Only the migration asks may_lack_a_seal (migrate/src/v4.rs).
Control: a twin that gets REFRESH CAPTURE first.
"""

import os
import signal

import lab

EARLIER = os.environ["EARLIER"]  # 0.6

cluster = lab.Cluster(flags=["--memory-mib", "1024"])
cluster.program[0] = EARLIER

QUERY = """SELECT v.name FROM (SELECT '{"dept": "sales"}'::jsonb AS s) o, LATERAL (TABLE sellers) v"""
with cluster:
    sql = cluster.connect()
    lab.must(
        sql,
        "CREATE TABLE staff (name text, dept text); INSERT INTO staff VALUES ('ann', 'sales'), ('boss', 'board'), ('gone', 'post')",
    )
    lab.must(sql, """CREATE VIEW sellers AS SELECT name FROM staff s WHERE to_jsonb(s) @> '{"dept": "sales"}'""")
    for name in "purged", "altered", "refreshed":
        lab.must(sql, f"CREATE CAPTURE {name} AS {QUERY}")
    cluster.kill(0, sig=signal.SIGTERM)
    del cluster.program[0]
    cluster.start(0), cluster.wait(0)
    sql = cluster.connect()

    def state(name):
        found = (
            lab.run(sql, f"TABLE {name}"),
            lab.must(sql, f"SELECT reason FROM whatif.captures WHERE name = '{name}'")[0][0],
        )
        print(name, *found)
        return found

    assert "in doubt" in state("purged")[1], "the migration does not doubt it"
    lab.must(sql, "REFRESH CAPTURE refreshed")
    lab.run(sql, "ALTER CAPTURE altered ALLOW (ALL)")
    rows, reason = state("altered")
    is_trusted = ("boss",) in list(rows) and reason is None
    lab.must(sql, "INSERT INTO staff VALUES ('new secret', 'board'); DELETE FROM staff WHERE name = 'gone'")
    print(lab.run(sql, "PURGE TABLE staff"))
    leaks = ("new secret",) in list(state("purged")[0])
    assert state("refreshed")[0] == [("ann",)], "the control fails"
lab.verdict(
    leaks or is_trusted, "an old capture goes on reading through a view without a seal, and is no longer in doubt"
)

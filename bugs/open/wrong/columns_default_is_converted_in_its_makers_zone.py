"""A timestamptz column with DEFAULT date '2026-02-01' stores the midnight of the table's maker, 11 hours from PostgreSQL's.

Promise: P12, P143. A write stores what PostgreSQL would. A default keeps what its literals meant, and its conversions are in the writer's zone.
Cause: `Statement::with_defaults_under` (crates/language/src/parse/mod.rs) computes the whole default once, in the zone of the session that makes it.
"""

import lab

SETUP = [
    "SET TIME ZONE 'Europe/Paris'",
    "CREATE TABLE t (id integer, since timestamptz DEFAULT date '2026-02-01')",
    "INSERT INTO t (id) VALUES (1)",
]
CONTROLS = [
    "SELECT extract(epoch FROM since) FROM t",
]
TRIGGER = [
    "SET TIME ZONE 'Pacific/Honolulu'",
    "INSERT INTO t (id) VALUES (2)",
]
QUESTIONS = [
    "SELECT extract(epoch FROM since) FROM t WHERE id = 2",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def agrees(question):
        got, right = lab.run(sql, question), lab.run(oracle, question)
        print(f"{question}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    for step in SETUP:
        lab.must(sql, step), lab.must(oracle, step)
    assert all(agrees(it) for it in CONTROLS), "the control fails"
    for step in TRIGGER:
        lab.must(sql, step), lab.must(oracle, step)
    shows = not all([agrees(it) for it in QUESTIONS])
lab.verdict(shows, "a default is converted in its maker's zone")

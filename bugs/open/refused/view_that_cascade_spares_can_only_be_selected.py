"""A view that DROP COLUMN … CASCADE spares can be selected from, but not read by a write or a scenario.

Promise: 12, and docs/sql.md: CASCADE "drops the views that need it".
What happens: the view computes with the column in a WITH query, and shows nothing of that. It stays, and a SELECT is
answered. Changes that read it get 42883 about a text, which the table never had.
Cause: `drop_broken_views` (session/src/alter.rs) tries a SELECT, and only `Binder::query` (language/src/bind/mod.rs)
goes through `with_fitting_stand_ins`. Elsewhere the lost column is a text.
"""
import lab

VIEW = "CREATE VIEW v AS WITH s AS (SELECT id, fee, {} AS unused FROM t) SELECT id, fee FROM s"
USES = [
    "INSERT INTO t SELECT id, fee FROM v",
    "UPDATE t SET fee = 1 WHERE id IN (SELECT id FROM v)",
    "WHAT IF (DELETE FROM t WHERE id IN (SELECT id FROM v)) TABLE t",
]


def is_half_there(unused):
    lab.must(db, "DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t AS SELECT 1 AS id, 10 AS fee, 2 AS old")
    lab.must(db, VIEW.format(unused)), lab.must(db, "ALTER TABLE t DROP old CASCADE")
    outcomes = [lab.run(db, use) for use in ["TABLE v", *USES]]
    print(unused, *outcomes, sep="\n  ")
    return len(set(map(lab.failed, outcomes))) > 1


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    assert not is_half_there("old"), "the control fails"
    lab.verdict(is_half_there("old * fee"), "the view stays, and only a SELECT can read it")

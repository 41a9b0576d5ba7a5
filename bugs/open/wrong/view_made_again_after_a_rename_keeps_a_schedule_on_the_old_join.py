"""A schedule keeps a capture on the old meaning of a view that is made again after a column's rename.

Promise: 41 (`stale` is true), and E14 (a schedule stops after a view changes).
What happens: the renamed column now takes part in the view's NATURAL JOIN, so the view gives other rows. The capture is not
stale and takes a schedule, though REFRESH CAPTURE changes its answer.
Cause: see `has_its_views` (capture/src/build/schedule.rs). Its last test compares texts, which are equal.
Control: the same column is added, not renamed.
"""
import lab

VIEW = "CREATE VIEW v AS SELECT * FROM t NATURAL JOIN u"


def seems_current(change):
    lab.must(db, "DROP CAPTURE IF EXISTS c; DROP TABLE IF EXISTS t, u CASCADE")
    lab.must(db, f"CREATE TABLE t (id, b) AS VALUES (1, 5); CREATE TABLE u (id, n) AS VALUES (1, 1); {VIEW}")
    lab.must(db, "CREATE CAPTURE c AS SELECT count(*) FROM v")
    lab.must(db, f"DROP VIEW v; ALTER TABLE t {change}; {VIEW}")
    assert lab.must(db, "TABLE c") != lab.must(db, "SELECT count(*) FROM v")
    outcome = lab.run(db, "ALTER CAPTURE c REFRESH EVERY '1 day'")
    lab.must(db, "INSERT INTO t (id) VALUES (2); DELETE FROM t WHERE id = 2; PURGE TABLE t")
    print(change, outcome, stale := lab.must(db, "SELECT stale FROM whatif.captures"), lab.must(db, "TABLE c"))
    return not lab.failed(outcome) and stale == [(False,)]


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    assert not seems_current("ADD n integer"), "the control fails"
    shows = seems_current("RENAME b TO n")
lab.verdict(shows, "a capture seems current, and differs from its query")

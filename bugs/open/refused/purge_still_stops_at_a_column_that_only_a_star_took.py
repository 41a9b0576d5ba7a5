"""PURGE still stops at a dropped column that only a `*` took, unless that is the table's first change of columns.

Promise: 77 and 78. purge_stops_at_a_view_that_cascade_spares is listed as mended.
What happens: DROP COLUMN … CASCADE spares the view, whose result does not need the column. But PURGE gets WI004, and
the capture keeps the deleted row, if an earlier purge has followed another change of columns, or if the table had
gained a column between the view's creation and the capture's.
Cause: `by_ids` (capture/src/build/refresh.rs) refuses a lost column whose name is among `identifiers(over_tables)`.
That text has the lists of columns that `by_ids` itself, or `write_out_views`, has put in for the `*`.
"""
import lab

CAPTURE = "CREATE CAPTURE c AS SELECT sum(fee) FROM v"
CASES = [
    [CAPTURE, "ALTER TABLE t DROP other CASCADE", "DELETE FROM t WHERE id = 3", "PURGE TABLE t"],
    [CAPTURE, "ALTER TABLE t ADD note text", "DELETE FROM t WHERE id = 3", "PURGE TABLE t"],
    ["ALTER TABLE t ADD note text", CAPTURE],
]


def is_refused(steps):
    lab.must(db, "DROP CAPTURE IF EXISTS c; DROP TABLE IF EXISTS t CASCADE")
    lab.must(db, "CREATE TABLE t (id, old, other, fee) AS VALUES (1, 0, 0, 10), (2, 0, 0, 20), (3, 0, 0, 0)")
    lab.must(db, "CREATE VIEW v AS WITH s AS (SELECT * FROM t) SELECT id, fee FROM s")
    for step in *steps, "ALTER TABLE t DROP old CASCADE", "DELETE FROM t WHERE id = 1", "TABLE v":
        lab.must(db, step)
    print(steps, outcome := lab.run(db, "PURGE TABLE t"), lab.run(db, "TABLE c"), sep="\n  ")
    return lab.failed(outcome)


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    assert not is_refused([CAPTURE]), "the control fails"
    count = sum(map(is_refused, CASES))
lab.verdict(count, f"{count} of {len(CASES)} purges stop at a column that nothing needs")

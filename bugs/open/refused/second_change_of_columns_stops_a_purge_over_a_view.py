"""To drop an unread column still stops the PURGE of a capture over a view, if one was dropped or added before.

Promise: 77 and 40. journal/bugs/drop_of_an_unread_column_stops_schedule_and_purge_over_a_view.md says mended.
What happens: ALTER, PURGE, DROP COLUMN, PURGE. The second PURGE gets WI004, "restructured under other views", though no
view has changed. The capture keeps the deleted row. Without the first PURGE, the second succeeds.
Cause: `check_views_still_fit` (capture/src/build/refresh.rs) writes the views out over the columns that are pinned now,
and compares that with `over_tables`. But a refresh by PURGE or schedule pins anew and keeps the old text.
"""
import lab


def stops(first, is_refreshed_between):
    lab.must(db, "DROP TABLE IF EXISTS t CASCADE")
    lab.must(db, "CREATE TABLE t (id, fee, a, b) AS VALUES (1, 10, 0, 0), (2, 20, 0, 0), (3, 40, 0, 0)")
    lab.must(db, "CREATE VIEW v AS SELECT id, fee FROM t")
    lab.must(db, "CREATE OR REPLACE CAPTURE c AS SELECT sum(fee) FROM v")
    lab.must(db, f"ALTER TABLE t {first}; DELETE FROM t WHERE id = 1")
    if is_refreshed_between:
        lab.must(db, "PURGE TABLE t")
    lab.must(db, "ALTER TABLE t DROP b CASCADE; DELETE FROM t WHERE id = 2")
    print(first, lab.run(db, "PURGE TABLE t"), left := lab.run(db, "TABLE c"))
    return left != [(40,)]


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db, firsts = cluster.connect(), ["DROP a CASCADE", "ADD note text"]
    assert not any(stops(first, False) for first in firsts), "the control fails"
    lab.verdict(sum(stops(first, True) for first in firsts), "a capture over an unchanged view is not purged")

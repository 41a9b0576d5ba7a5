"""If two `CREATE OR REPLACE CAPTURE`s of a new name overlap, the later commit breaks the views that were made over the earlier.

Promise: docs/sql.md, Renames and reloads: "What is stored keeps its meaning." A view outlives the replacement of its capture.
What happens: every statement succeeds. The view then gets 42P01 for a capture that exists, which no order of the statements gives.
Cause: `build` (capture/src/build/mod.rs) takes the entry's id from the statement's snapshot, in which the name was free.
`Publication::decide` (tables/src/pins.rs) replaces whatever is there at the commit, and does not take over its id.
"""
import threading
import time
import lab

CAPTURE = "CREATE OR REPLACE CAPTURE {} AS SELECT k, max(md5(md5(id::text))) AS last FROM {} GROUP BY 1"


def view_after(name, overlaps):
    slow = threading.Thread(target=lambda: print("the long one:", cluster.sql(0, CAPTURE.format(name, "large"))))
    if overlaps: slow.start()
    while slow.is_alive() and not lab.must(db, "SELECT 1 FROM whatif.captures WHERE state = 'running'"): time.sleep(0.01)
    lab.run(db, CAPTURE.format(name, "small")), lab.must(db, f"CREATE VIEW over_{name} AS SELECT * FROM {name}")
    if not overlaps: slow.start()
    slow.join()
    print(name, outcome := lab.run(db, f"SELECT count(*) FROM over_{name}"))
    return outcome


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE large AS SELECT i AS id, i % 5 AS k FROM generate_series(1, 1500000) i")
    lab.must(db, "CREATE TABLE small AS SELECT * FROM large WHERE id <= 10")
    assert view_after("in_turn", False) == [(5,)], "the control fails"
    shows = view_after("at_once", True) != [(5,)]
lab.verdict(shows, "a replacement that overlapped another has broken a view")

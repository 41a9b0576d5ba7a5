"""A `GRANT` on a capture makes its running `REFRESH CAPTURE` fail with 40001, after all the work is done.

Promise: docs/sql.md, Transactions: "A statement that is a transaction by itself is tried again after a conflict", and a grant is
not among the conflicts that it lists. docs/access.md: "Replacing and refreshing keep the owner, the grants and the comments".
What happens: the refresh runs to its end and then gets 40001, "was refreshed, replaced or dropped meanwhile", none of which is
true. A `CREATE OR REPLACE CAPTURE` in its place succeeds, and keeps the grant.
Cause: `Found::is_still` (tables/src/entry.rs) wants the same manifest, which any grant or comment changes, although
`Listing::replacing` would carry the annotations over. `may_be_tried_again` (session/src/access/writes.rs) leaves captures out.
"""
import threading
import time
import lab


def refresh(overlaps):
    lab.must(db, "UPDATE sales SET id = id + 1; REVOKE SELECT ON totals FROM ann")
    outcome = []
    (thread := threading.Thread(target=lambda: outcome.append(cluster.sql(0, "REFRESH CAPTURE totals")))).start()
    while not outcome and not (overlaps and lab.must(db, "SELECT 1 FROM whatif.captures WHERE state = 'running'")): time.sleep(0.01)
    lab.must(db, "GRANT SELECT ON totals TO ann"), thread.join()
    stale = lab.must(db, "SELECT stale FROM whatif.captures WHERE state = 'committed'")
    print("a grant", "during" if overlaps else "after", f"the refresh: {outcome[0]}; stale: {stale}")
    return not lab.failed(outcome[0]) and stale == [(False,)] and cluster.sql(0, "SET ROLE ann; SELECT count(*) FROM totals") == [(5,)]


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE sales AS SELECT i AS id, i % 5 AS k FROM generate_series(1, 1500000) i"), lab.must(db, "CREATE ROLE ann")
    lab.must(db, "CREATE CAPTURE totals AS SELECT k, max(md5(md5(id::text))) AS last FROM sales GROUP BY 1")
    assert refresh(False), "the control fails"
    shows = not refresh(True)
lab.verdict(shows, "a grant fails the refresh that it overlaps")

"""After PURGE, a value that version 0.2 quoted in a failure's text is still in the files of the catalog's voters.

Promise (docs/sql.md, Erasing a customer): PURGE makes deleted rows leave the disks.

What happens: version 0.2 stored the whole message of a capture that failed, with any value that it quoted. PURGE cuts those texts
off, and no query shows them any more. Their bytes stay in each voter's log and database. Later versions store no value of a row, so
here a constant of the statement stands in for one.

Cause: etcd drops a file of its log only once five later ones of 64 MB are full, and does not clear the pages that it frees.
"""
import glob, os, time
from lab import *

NAME = "Jane Roe"


def files_with_the_name(cluster):
    def has_it(path):
        try: return NAME.encode() in open(path, "rb").read()
        except OSError: return False
    return [os.path.relpath(path, cluster.dir) for path in glob.glob(f"{cluster.dir}/node-*/voter/**", recursive=True) if has_it(path)]


with Cluster(n=3, flags=["--memory-mib", "512"]) as c:
    c.whole()
    db = c.connect()
    must(db, "CREATE TABLE t AS SELECT n, 'name' || n AS name FROM generate_series(1, 10000) AS numbers (n); SET capture_budget = 1")
    print(run(db, f"CREATE CAPTURE c AS SELECT sum(n) FROM t ALLOW (UPDATE t SET n BY (name) WHERE name <> '{NAME}')"))
    assert NAME in str(must(db, "SELECT reason FROM whatif.captures")), "no failure quotes the name"
    must(db, "PURGE TABLE t")
    assert NAME not in str(must(db, "SELECT reason FROM whatif.captures")), "the failure was not cut off"
    time.sleep(5)
    print("it is in", found := files_with_the_name(c))
verdict(bool(found), "a failure's text that PURGE has cut off stays in the voters' files")

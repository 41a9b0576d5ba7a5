"""A purge that a backup fell into is never finished, if the RESTORE's node dies while that is being committed.

Promise: docs/recovery.md: if "the backup was taken during a PURGE, the restored cluster finishes it. Its captures are
in whatif.pending until then". Its drill: after 40003 or a lost connection send RESTORE again: "if the first took
effect, the second says that the cluster is not empty". journal/bugs/restored_purge_is_never_finished.md: mended.
What happens: the restore takes effect, and its node is killed before it replies. (A paused node makes that moment last
some seconds.) The second RESTORE says that the cluster is not empty, and nothing is pending, so the drill is done. The
capture keeps the erased customer for good. It is marked `unpurged`, but no notice has ever told of a purge.
Cause: the purges of a backup are no part of the restore's commit. `Command::Restore` (session/src/dispatch.rs) calls
`purge::finish_restored` only after `backup::restore` has returned with success. Until then only that node's memory has
them. So 40003 loses them too.
Control: the same with the paused node, but without the kill.
"""
import io
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
import pyarrow
import pyarrow.parquet
import lab
import s3

pyarrow.parquet.write_table(pyarrow.table({"customer": [7, 8]}), file := io.BytesIO())
store = s3.Store({"customers/0.parquet": file.getvalue()})
CAPTURE = "CREATE CAPTURE bills AS SELECT customer, sum(amount) FROM calls JOIN customers USING (customer) GROUP BY 1"
RESTORE, FLAGS = "RESTORE FROM 's3://bucket/archive'", ["--memory-mib", "512", "--shards", "8"]
is_held, may_go_on, pool = threading.Event(), threading.Event(), ThreadPoolExecutor()


def hold(request):
    if "customers" in request.path: is_held.set(), may_go_on.wait()


def keeps_the_customer(is_killed):
    with lab.Cluster(n=7, flags=FLAGS) as c:
        assert c.whole() is not None
        restorer, paused = [i for i in range(c.n) if not c.votes(i)]
        other = next(filter(c.votes, range(c.n)))
        for i in range(c.n): lab.must(c.connect(i), "SELECT * FROM whatif.tables")
        restoring = c.connect(restorer)
        c.kill(paused, sig=signal.SIGSTOP)
        first = pool.submit(lab.run, restoring, RESTORE)
        watcher = c.connect(other)
        while lab.failed(lab.run(watcher, "SELECT FROM calls LIMIT 0")) and not first.done(): pass
        if is_killed: c.kill(restorer), c.start(restorer)
        c.kill(paused, sig=signal.SIGCONT)
        print("the first:", first.result(), "\nthe second:", second := c.sql(other, RESTORE))
        assert "needs an empty cluster" in second
        time.sleep(40 if is_killed else 15)
        rows = sorted(lab.must(watcher, "TABLE bills"))
        print(rows, "pending:", lab.must(watcher, "TABLE whatif.pending"))
        return (7, 10) in rows


with lab.Cluster(flags=FLAGS) as old:
    db = old.connect()
    lab.must(db, "CREATE TABLE calls (customer bigint, amount int); INSERT INTO calls VALUES (7, 10), (8, 20)")
    lab.must(db, "CREATE EXTERNAL TABLE customers STORED AS parquet LOCATION 's3://bucket/customers/'")
    lab.must(db, CAPTURE), lab.must(db, "DELETE FROM calls WHERE customer = 7")
    store.before = hold
    purging = pool.submit(lab.must, old.connect(), "PURGE TABLE calls")
    assert is_held.wait(30)
    lab.must(db, "BACKUP TO 's3://bucket/archive'")
    may_go_on.set(), purging.result()
trial = keeps_the_customer(is_killed=True)
assert not keeps_the_customer(is_killed=False), "the control fails"
lab.verdict(trial, "a restored capture keeps an erased customer, and nothing is pending")

"""A proxy that gives 502 for half a minute, while the store restarts, fails a BACKUP within seconds.

Promise: none as such. docs/loading.md has three minutes for throttling.
Cause: Strict::execute_patiently in lake/src/files/bucket.rs waits only for 429 and 503. All else has object_store's ten tries, whose pauses
start at 0.1 s and add up to a few seconds, although it reports a `retry_timeout` of 180 s.
Control: 503 for as long.
"""

import time

import lab
import s3

store = s3.Store()
with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans (plan text); INSERT INTO plans VALUES ('basic')")

    def fails(status):
        end = time.time() + 30
        store.before = lambda request: time.time() < end and request.answer(status)
        got, seconds = lab.timed(lab.run, db, f"BACKUP TO 's3://archive/{status}'")
        print(status, "->", got, "after", seconds, "s")
        return lab.failed(got)

    assert not fails(503), "the control fails"
    lab.verdict(fails(502), "a short spell of errors fails a backup")

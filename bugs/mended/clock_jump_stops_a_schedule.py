"""A clock that runs ahead for a few seconds stops `REFRESH EVERY` for as long as it was ahead, and nothing tells of it.

Promise: docs/sql.md: with `REFRESH EVERY` a capture "refreshes itself once one of its tables has been written to and it is that
old", and `refresh_error` gives the reason if not. docs/promises.md has clock jumps "from a day back to 400 days ahead" among the
faults under which the promises hold. docs/monitoring.md says to alert on `whatif_capture_behind_seconds`.
What happens: one refresh is made while the clock is a day ahead. The clock is then right again, and the capture, whose period is
a second, follows no write for a day. It has no `refresh_error`, and is `behind` by 0 s, so no alert goes off.
Cause: `Origin::age` (tables/src/records.rs) takes a `captured_at` in the future for an age of 0, and `Keeper::look`
(session/src/upkeep.rs) waits another period each time.
"""
import glob
import os
import time
import lab

CLOCK = f"{lab.LAB}/clock"
FAKED = ["env", "LD_PRELOAD=" + glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], f"FAKETIME_TIMESTAMP_FILE={CLOCK}",
         "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]


def set_clock(seconds):
    with open(CLOCK + ".new", "w") as file: file.write(f"{seconds:+d}\n")
    os.replace(CLOCK + ".new", CLOCK), time.sleep(2.5)


def follows_a_write():
    lab.must(db, "INSERT INTO sales VALUES (1)")
    for _ in range(250):
        if lab.must(db, "TABLE totals") == lab.must(db, "SELECT sum(amount) FROM sales"): return True
        time.sleep(0.1)
    return False


set_clock(0)
cluster = lab.Cluster(flags=["--memory-mib", "1024"])
cluster.start(0, prefix=FAKED), cluster.wait(0)
db = cluster.connect()
for text in "CREATE TABLE sales (amount integer)", "CREATE CAPTURE totals AS SELECT sum(amount) FROM sales", "ALTER CAPTURE totals REFRESH EVERY '1 second'":
    lab.must(db, text)
assert follows_a_write() and follows_a_write(), "the control fails"
set_clock(86400)
assert follows_a_write()
set_clock(0)
shows = not follows_a_write()
print(lab.must(db, "SELECT now()::text, captured_at::text, stale, behind::text, refresh_error FROM whatif.captures"))
cluster.kill(0)
lab.verdict(shows, "with the clock right again, the capture has stopped refreshing itself")

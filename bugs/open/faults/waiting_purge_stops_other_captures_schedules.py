"""A taken-over PURGE that waits for room for one capture silently stops the schedules of those that it has already refreshed.

Promise 40: with REFRESH EVERY a capture refreshes itself once a table is written, and failures are shown in `refresh_error`.
What happens: the purging session has a `capture_budget`. Its node is killed after the commit, and restarts on a full disk. Then there is room
for writes and for `small`, but not for `big`. The purge refreshes `small`, and tries `big` every 30 s without end. All that time `small` stays in
`whatif.pending`, and its schedule of one second never runs, with no `refresh_error`. In the released b1025e53 `small` follows its table, so this is
new in 86f49659. The control has that little room from the restart on.
Cause: after the fifth takeover, `finish_unattended` (session/src/purge/unattended.rs) keeps the announcing writes of all captures until
the last is refreshed, and `refresh` in session/src/upkeep.rs passes over a name that is pending.
"""
import os
import time
import lab


def leave(mib):
    """Something else takes all but so much of the disk, of which the node keeps 384 MiB in reserve."""
    with open(data + "/filler", "ab") as filler:
        size = filler.tell() + (os.statvfs(data).f_bavail << 12) - (mib << 20)
        filler.truncate(size), os.posix_fallocate(filler.fileno(), 0, size)


def purge_and_die(customer):
    with cluster.connect() as db:
        lab.must(db, f"SET capture_budget = '1GB'; DELETE FROM people WHERE id = {customer}")
        db.add_notice_handler(lambda notice: "refreshing capture" in notice.message_primary and cluster.kill(0))
        assert lab.failed(lab.run(db, "PURGE TABLE people")) and not cluster.alive(0)


def until(text, right, seconds):
    end = time.time() + seconds
    while (got := cluster.sql(0, text)) != right and time.time() < end: time.sleep(0.5)
    print(text, "gives", got, "pending:", cluster.sql(0, "TABLE whatif.pending"))
    return got == right


def follows(customer, mib):
    purge_and_die(customer), leave(mib), cluster.start(0), cluster.wait(0), time.sleep(12), leave(392)
    assert until("SELECT unpurged FROM whatif.captures WHERE name = 'small' AND state = 'committed'", [(False,)], 45)
    lab.must(cluster.connect(), "INSERT INTO people VALUES (0, 1)")
    return until("TABLE small", cluster.sql(0, "SELECT sum(bill) FROM people"), 35)


cluster = lab.Cluster(flags=["--memory-mib", "1024"])
lab.mount_disk(data := cluster.data(0))
with cluster:
    for text in ["CREATE TABLE people AS SELECT i AS id, 1 AS bill FROM generate_series(1, 100) i",
                 "CREATE TABLE notes AS SELECT n % 100 + 1 AS id, md5(n::text) || md5('a' || n) || md5('b' || n) AS note FROM generate_series(1, 400000) n",
                 "CREATE CAPTURE small AS SELECT sum(bill) FROM people", "ALTER CAPTURE small REFRESH EVERY '1 second'",
                 "CREATE CAPTURE big AS SELECT id, note, sum(bill) FROM people JOIN notes USING (id) GROUP BY 1, 2"]:
        lab.must(cluster.connect(), text)
    assert follows(7, 392), "the control fails"
    os.remove(data + "/filler")
    assert until("TABLE whatif.pending", [], 45)
    is_following = follows(8, 100)
    print(cluster.sql(0, "SELECT name, stale, refresh_error FROM whatif.captures WHERE state = 'committed'"))
lab.verdict(not is_following, "a purge that waits for room stops another capture's schedule")

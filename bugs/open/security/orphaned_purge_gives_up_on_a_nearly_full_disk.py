"""A PURGE whose node dies is given up for good if the disk is nearly full, though it waits for room if the disk is quite full.

Promise 78, and docs/sql.md: the captures of a purge whose node dies "are refreshed without its client, and `whatif.pending` lists them until then".
What happens: the node is killed after the purge's commit, and restarts with 8 MiB above its reserve. `whatif.pending` is soon empty, but the
capture stays `unpurged` and shows the erased customer, also once there is room again. The control has no room at all, and is finished.
The released b1025e53 gives up in both cases, so 86f49659 has mended only one.
Cause: without a `capture_budget`, a capture's budget is what the disks can spare, and passing it gives WI003. `finish`
(session/src/purge/unattended.rs) waits only after 53100 and 58030, and takes WI003 for the capture's own fault.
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
        lab.must(db, f"DELETE FROM people WHERE id = {customer}")
        db.add_notice_handler(lambda notice: "refreshing capture" in notice.message_primary and cluster.kill(0))
        assert lab.failed(lab.run(db, "PURGE TABLE people")) and not cluster.alive(0)


def until(text, right, seconds):
    end = time.time() + seconds
    while (got := cluster.sql(0, text)) != right and time.time() < end: time.sleep(0.5)
    print(text, "gives", got, "pending:", cluster.sql(0, "TABLE whatif.pending"))
    return got == right


def is_erased(customer, mib):
    purge_and_die(customer), leave(mib), cluster.start(0), cluster.wait(0), time.sleep(12)
    os.remove(data + "/filler")
    return until(f"SELECT count(*) FROM big WHERE id = {customer}", [(0,)], 40)


cluster = lab.Cluster(flags=["--memory-mib", "1024"])
lab.mount_disk(data := cluster.data(0))
with cluster:
    for text in ["CREATE TABLE people AS SELECT i AS id, 1 AS bill FROM generate_series(1, 100) i",
                 "CREATE TABLE notes AS SELECT n % 100 + 1 AS id, md5(n::text) || md5('a' || n) || md5('b' || n) AS note FROM generate_series(1, 400000) n",
                 "CREATE CAPTURE big AS SELECT id, note, sum(bill) FROM people JOIN notes USING (id) GROUP BY 1, 2"]:
        lab.must(cluster.connect(), text)
    assert is_erased(7, 100), "the control fails"
    lab.verdict(not is_erased(8, 392), "a purge that is taken over gives up on a nearly full disk")

"""A backup has rows that were sent seconds after its `taken_at`, so the drill for a lost cluster loads them twice.

Promise: docs/recovery.md: BACKUP adds what "was committed at one instant", and after a restore one is to "load again what came after taken_at".
What happens: the node that runs BACKUP is cut off for some seconds. It notes the time, waits for the catalog, and then takes a later snapshot.
Cause: `save` in crates/load/src/backup/mod.rs reads the clock before `cluster.values` and `fresh_names`, both of which may wait.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, UTC
from threading import Event
import lab
import s3

store, has_begun = s3.Store(), Event()
nft = lambda rules: subprocess.run(["nft", rules], check=True)


def cut_off(request):
    """When the backup lists the archive, the sixth node loses the other nodes, but not its client or S3."""
    if request.key is None and not has_begun.is_set():
        nft("add table ip cut; add chain ip cut out { type filter hook output priority 0; }; "
            "add rule ip cut out meta skgid 4242 tcp dport 15462-15476 drop"), has_begun.set()


def late_rows(archive):
    with lab.Cluster(flags=["--memory-mib", "512"]) as new:
        lab.must(new.connect(), f"RESTORE FROM '{archive}'")
        taken_at = new.sql(0, f"SHOW BACKUPS IN '{archive}'")[0][1]
        late = [str(sent - taken_at) for sent, in lab.must(new.connect(), "SELECT sent FROM events") if sent > taken_at]
        print(archive, "has rows that were sent so long after taken_at:", late)
        return late


with lab.Cluster(n=5, flags=["--memory-mib", "512"]) as c, ThreadPoolExecutor() as pool:
    c.whole(), c.start(5, prefix=["setpriv", "--regid", "4242", "--clear-groups"]), c.wait(5), c.whole()
    insert = lambda: lab.must(c.connect(), f"INSERT INTO events VALUES ('{datetime.now(UTC)}')")
    lab.must(c.connect(), "CREATE TABLE events (sent timestamptz)"), insert()
    lab.must(c.connect(5), "BACKUP TO 's3://bucket/control'"), insert()
    store.before = cut_off
    backup = pool.submit(c.sql, 5, "BACKUP TO 's3://bucket/nightly'")
    assert has_begun.wait(30)
    time.sleep(2), insert(), nft("delete table ip cut")
    print(outcome := backup.result())
assert not late_rows("s3://bucket/control"), "the control fails"
lab.verdict(not lab.failed(outcome) and bool(late_rows("s3://bucket/nightly")), "taken_at is not the backup's instant")

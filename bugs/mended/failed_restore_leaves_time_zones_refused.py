"""A RESTORE that fails leaves the cluster refusing time zones that it answered before, for good.

Promise: 32 (a failed statement has changed nothing, unless its code is 40003 or WI004).
What happens: a backup is from a cluster with later rules of time zones. While a new cluster copies its files, someone
  creates a table there, so the RESTORE fails with 55000 and restores nothing. From then on that cluster's own queries
  and captures over Europe/Paris get 55000, also after a restart. No statement takes that back.
Cause: `carry_out` (crates/session/src/dispatch.rs) calls `time_zones::adopt_restored`, which commits the backup's
  edition by itself, before `Restore::commit` has checked that the cluster is still empty. Any failure or cancel of that
  commit leaves the edition noted. It came with the fix of restore_goes_back_to_superseded_time_zones.
Control: the same failed RESTORE of a backup that has the built-in rules.
"""
import pathlib
import shutil
import time
import lab
import s3

zones = f"{lab.LAB}/zones"  # a later edition, in which Paris has the clocks of Helsinki
shutil.copytree("/usr/share/zoneinfo", zones, ignore=shutil.ignore_patterns("posix", "right", "localtime"))
rules = pathlib.Path(f"{zones}/tzdata.zi")
rules.write_text("# version 2099a\n" + rules.read_text().split("\n", 1)[1])
shutil.copy(f"{zones}/Europe/Helsinki", f"{zones}/Europe/Paris")
FLAGS, QUERY = ["--memory-mib", "512"], "SELECT (at AT TIME ZONE 'Europe/Paris')::text FROM ours"


def is_refused_afterwards(archive, flags):
    def create_meanwhile(request):
        if request.command == "GET" and request.key and "/backups/" not in request.key:
            c.sql(0, "CREATE TABLE IF NOT EXISTS ours AS SELECT TIMESTAMPTZ '2026-11-30 00:00Z' AS at")

    store.before = lambda request: False
    with lab.Cluster(flags=FLAGS + flags) as c:
        lab.must(db := c.connect(), "CREATE TABLE theirs AS SELECT 1 n"), lab.must(db, f"BACKUP TO '{archive}'")
    with lab.Cluster(flags=FLAGS) as c:
        store.before = create_meanwhile
        print(outcome := c.sql(0, f"RESTORE FROM '{archive}'"))
        assert "needs an empty cluster" in outcome
        c.kill(0), c.start(0), c.wait(0), time.sleep(3)
        print("  after a restart:", answer := c.sql(0, QUERY))
        return lab.failed(answer)


store = s3.Store()
assert not is_refused_afterwards("s3://bucket/same", []), "the control fails"
lab.verdict(is_refused_afterwards("s3://bucket/later", ["--time-zones", zones]), "a failed RESTORE takes zones away")

"""One BACKUP is listed twice if S3 has stored its record, and the reply is lost.

Promise: docs/recovery.md: each BACKUP adds one backup to its archive.
Cause: `Archive::add` (crates/load/src/backup/archive.rs) took its own record, which the second try met, for another's.
"""
import lab
import s3


def lose_the_first_reply(request, body):
    if request.key.endswith("backups/1") and request.key not in store.objects:
        store.put(request.key, body)
        return request.refuse(503, "SlowDown")
    return change(request, body)


change, s3.Request.change = s3.Request.change, lose_the_first_reply
store = s3.Store()
with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    lab.must(db := cluster.connect(), "BACKUP TO 's3://bucket/archive'")
    print(listed := lab.must(db, "SHOW BACKUPS IN 's3://bucket/archive'"))
lab.verdict(len(listed) != 1, "one backup has several numbers")

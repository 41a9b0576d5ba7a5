"""A BACKUP fails if S3 answers one node's uploads with 400, as it does once a token has expired.

Promise: docs/recovery.md: a node that cannot write to the archive leaves its shards to the coordinator.
Cause: `Transfer::run` (crates/load/src/backup/transfer.rs) left no shard after a write of unknown outcome.
"""
import lab
import s3


class Nodes(lab.Cluster):
    def start(self, *nodes):  # the store knows a node by its key
        for i in nodes: super().start(i, prefix=["env", f"AWS_ACCESS_KEY_ID=node{i}"])


def refuse(request):
    is_refused = request.command == "PUT" and "node0" not in request.headers["Authorization"]
    return is_refused and request.refuse(400, "ExpiredToken")


store = s3.Store()
store.before = refuse
with Nodes(n=3, flags=["--memory-mib", "512"]) as cluster:
    lab.must(db := cluster.connect(), "SET unreachable_timeout = '60s'")
    lab.must(db, "CREATE TABLE t DISTRIBUTED BY (n) AS SELECT generate_series(1, 2000) n")
    print(outcome := lab.run(db, "BACKUP TO 's3://bucket/archive'"))
lab.verdict(lab.failed(outcome), "a backup fails though its coordinator can write to the archive")

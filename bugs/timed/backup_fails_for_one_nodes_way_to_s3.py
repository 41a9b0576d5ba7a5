"""A BACKUP still fails, or hangs for minutes, if one node cannot write to an archive in S3 or loses it meanwhile.

Promise: docs/recovery.md: a node that "cannot write to it or loses it meanwhile" leaves its shards to the node that you
  are connected to. 55 (no statement on a healthy node goes 60 s without a reply).
  journal/bugs/backup_waits_for_a_node_that_loses_s3_midway.md: mended.
What happens: one node of three sees the archive, and then from its first file on (a) its token has expired, which S3
  answers with 400; (b) its proxy answers 502; (c) its uploads hang while small requests pass, as with a wrong MTU.
  The coordinator can use the archive throughout. (a) and (b) fail the backup with 58000. (c) has no reply after 70 s.
Cause: `Transfer::run` (crates/load/src/backup/transfer.rs) leaves no shard after OUTCOME_UNKNOWN, for fear of a local
  file that is not synced. But `refused_or_unsure` (files/writing.rs) gives that code to nearly every error of S3, where
  an object is whole or absent. And `keep_looking` only reads, so it does not notice that no upload gets through.
Control: the same node's requests get 403.
"""
import time
import lab
import s3


class Nodes(lab.Cluster):
    def start(self, *nodes):  # the store knows a node by its key
        for i in nodes: super().start(i, prefix=["env", f"AWS_ACCESS_KEY_ID=node{i}"])


def backs_up(name, fault, hits_reads=True):
    has_begun = False

    def before(request):
        nonlocal has_begun
        if "node2" not in request.headers["Authorization"]: return False
        has_begun |= request.command == "PUT"
        return (request.command == "PUT" or has_begun and hits_reads) and fault(request)

    store.before = before
    outcome, seconds = lab.timed(lab.run, db, f"BACKUP TO 's3://bucket/{name}'")
    print(f"{name}, after {seconds} s: {str(outcome)[:130]}")
    return not lab.failed(outcome)


store = s3.Store()
with Nodes(n=3, flags=["--memory-mib", "512"]) as c:
    lab.must(db := c.connect(), "SET unreachable_timeout = '60s'; SET statement_timeout = '70s'")
    lab.must(db, "CREATE TABLE t DISTRIBUTED BY (n) AS SELECT generate_series(1, 20000) n")
    assert c.whole() is not None
    assert backs_up("denied", lambda request: request.refuse(403, "AccessDenied")), "the control fails"
    outcomes = [
        backs_up("expired", lambda request: request.refuse(400, "ExpiredToken")),
        backs_up("proxy", lambda request: request.refuse(502, "BadGateway")),
        backs_up("hanging", lambda request: time.sleep(200) or True, hits_reads=False),
    ]
lab.verdict(not all(outcomes), f"{outcomes.count(False)} of 3 backups fail for one node's way to the archive")

"""A second BACKUP still hangs if one node's way to S3 passes only small packets. So does a RESTORE.

Promise: docs/recovery.md: a node that does not see the archive "or loses it meanwhile" leaves its shards to the node
  that you are connected to. 55 (no statement on a healthy node goes 60 s without a reply).
  journal/bugs/backup_fails_for_one_nodes_way_to_s3.md: mended.
What happens: for one node of three, S3's replies of over 1,400 bytes hang, as with a wrong MTU. The coordinator can use
  the archive throughout. A BACKUP of 1.4 MB into an archive that has one already has no reply after 70 s (nor after
  150 s), and neither has a RESTORE. Each takes under a second otherwise.
Cause: only `Archive::put` (crates/load/src/backup/archive.rs) tells of a request that is overdue. `Archive::get`, with
  which a backup verifies the files that it finds, and `sizes_in` do not, and the looks of `Transfer::run` are small.
Control: all of that node's requests hang.
"""
import time
import lab
import s3


class Nodes(lab.Cluster):
    def start(self, *nodes):  # the store knows a node by its key
        for i in nodes: super().start(i, prefix=["env", f"AWS_ACCESS_KEY_ID=node{i}"])


def hang(request): return "node2" in request.headers["Authorization"] and time.sleep(600)


def ends(statement):
    outcome, seconds = lab.timed(lab.run, db, statement)
    print(f"{statement}, after {seconds} s: {outcome}")
    return not lab.failed(outcome)


store, BACKUP = s3.Store(), "BACKUP TO 's3://bucket/archive'"
with Nodes(n=3, flags=["--memory-mib", "512", "--shards", "6"]) as c:
    lab.must(db := c.connect(), "SET unreachable_timeout = '60s'; SET statement_timeout = '70s'")
    lab.must(db, "CREATE TABLE t DISTRIBUTED BY (n) AS "
                 "SELECT n, md5(n::text) a, md5((-n)::text) b FROM generate_series(1, 20000) n")
    assert c.whole() is not None and ends(BACKUP)
    store.before = hang
    assert ends(BACKUP), "the control fails"
    store.before = lambda request: False
    store.send = lambda request, body: (len(body) > 1400 and hang(request)) or request.wfile.write(body)
    outcomes = [ends(BACKUP), lab.must(db, "DROP TABLE t") and ends("RESTORE FROM 's3://bucket/archive'")]
lab.verdict(not all(outcomes), f"{outcomes.count(False)} of 2 statements wait for one node's downloads")

"""A small BACKUP still waits for over 100 s if one node loses its way to S3 after it has looked for the archive.

Promise: docs/promises.md: no statement on a healthy node goes 60 s without a reply. docs/recovery.md: a node that does
not see the archive leaves its shards to the node that you are connected to.
What happens: while the files are being copied, a firewall begins to drop what one of three nodes sends to S3.
Cause: `Transfer::run` (crates/load/src/backup/transfer.rs) bounds only its first look. `copy` waits out all of the
library's retries, and its error does not leave the shard to the coordinator.
Control: the same backup to another archive, without the firewall's rule. Needs nft.
"""
import itertools
import subprocess
import threading
import time
import lab
import s3


class Nodes(lab.Cluster):
    def start(self, *nodes):  # nft knows a node's packets by its group
        for i in nodes: super().start(i, prefix=["setpriv", f"--regid={4000 + i}", "--clear-groups"])


def cut_at_the_first_file(request):
    if request.command != "PUT": return
    place = next(puts)  # The first is the mark.
    if place > 1: is_cut.wait()
    elif place == 1:
        time.sleep(0.5)  # All nodes have looked by then.
        rule = f"meta skgid 4002 tcp dport {store.server_port} drop"
        chain = f"chain leaving {{ type filter hook output priority 0; {rule}; }}"
        subprocess.run(["nft", f"table ip cut {{ {chain}; }}"], check=True)
        is_cut.set()


store, puts, is_cut = s3.Store(), itertools.count(), threading.Event()
with Nodes(n=3, flags=["--memory-mib", "512"]) as c:
    sql = c.connect()
    lab.must(sql, "CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 20000) g")
    for n in range(20): lab.must(sql, f"CREATE TABLE t{n} AS SELECT id FROM t WHERE id <= 100 + {n}")
    assert c.whole() is not None
    _, control = lab.timed(lab.must, sql, "BACKUP TO 's3://bucket/control'")
    assert control < 10, "the control fails"
    store.before = cut_at_the_first_file
    outcome, took = lab.timed(lab.run, sql, "SET statement_timeout = '100s'; BACKUP TO 's3://bucket/archive'")
    print(f"{outcome} after {took} s; the control took {control} s")
    lab.verdict(took > 60, "a backup waits for a node that can no longer reach the archive")

"""A BACKUP of 30 kB takes over two minutes if one node's packets to S3 are dropped, though the others have every file.

Promise: docs/promises.md: no statement on a healthy node goes 60 s without a reply. docs/recovery.md: a node that does
not see the archive leaves its shards to the node that you are connected to.
What happens: a firewall drops what one of three nodes sends to S3. A backup through a sound node succeeds, but late.
Cause: `Transfer::run` (crates/load/src/backup/transfer.rs) calls `Archive::has` with no limit of time, so it waits out
all of the library's retries. Each pass of the backup does so again. The node answers pings, so nobody stands in.
Control: the same backup to another archive, before the firewall's rule. Needs nft.
"""
import subprocess
import lab
import s3


class Nodes(lab.Cluster):
    def start(self, *nodes):  # nft knows a node's packets by its group
        for i in nodes: super().start(i, prefix=["setpriv", f"--regid={4000 + i}", "--clear-groups"])


store = s3.Store()
with Nodes(n=3, flags=["--memory-mib", "512"]) as c:
    sql = c.connect()
    lab.must(sql, "CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 20000) g")
    assert c.whole() is not None
    _, control = lab.timed(lab.must, sql, "BACKUP TO 's3://bucket/control'")
    assert control < 10, "the control fails"
    rule = f"meta skgid 4002 tcp dport {store.server_port} drop"
    chain = f"chain leaving {{ type filter hook output priority 0; {rule}; }}"
    subprocess.run(["nft", f"table ip cut {{ {chain}; }}"], check=True)
    outcome, took = lab.timed(lab.run, sql, "SET statement_timeout = '300s'; BACKUP TO 's3://bucket/archive'")
    print(f"{outcome} after {took} s; the control took {control} s")
    lab.verdict(took > 60, "a backup waits for a node that cannot reach the archive")

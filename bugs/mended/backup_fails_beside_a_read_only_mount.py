"""A BACKUP fails if one node has the archive's folder mounted read-only.

Promise: docs/recovery.md: a node that cannot use the archive leaves its shards to the node that you are connected to.
Cause: `Transfer::run` (crates/load/src/backup/transfer.rs) left them only if it could not see the archive.
"""
import os
import lab

os.makedirs(folder := f"{lab.LAB}/backups")
FLAGS = ["--memory-mib", "512", "--shards", "6", "--backup-folder", folder]
READ_ONLY = ["unshare", "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', folder]


class Nodes(lab.Cluster):
    def start(self, *nodes):
        for i in nodes: super().start(i, prefix=READ_ONLY if i else ())


with Nodes(n=3, flags=FLAGS) as c:
    lab.must(db := c.connect(), "SET unreachable_timeout = '60s'")
    lab.must(db, "CREATE TABLE t DISTRIBUTED BY (n) AS SELECT generate_series(1, 1000) n"), c.whole()
    outcome = lab.run(db, f"BACKUP TO '{folder}'")
if not lab.failed(outcome):
    with lab.Cluster("new", flags=FLAGS) as c:
        lab.must(db := c.connect(), f"RESTORE FROM '{folder}'")
        outcome = lab.run(db, "SELECT sum(n) FROM t")
lab.verdict(outcome != [(500500,)], f"the backup gives {outcome}")

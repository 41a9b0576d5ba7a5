"""A clone waits for a restarted holder to read all the files that it pins, though other nodes could take copies sooner.

Promise (docs/promises.md): a restart costs only time. No document bounds it, and `unreachable_timeout` does not.
What happens: one node of five restarts on a disk that takes five seconds for each large read.
Cause: a holder vouches only for files that its process has read (cluster/src/replication/tree/vouch.rs).
"""
import subprocess

import lab

SHIM = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *buffer, size_t bytes, off64_t offset) {
  if (bytes >= 1 << 18) sleep(5);
  return syscall(SYS_pread64, file, buffer, bytes, offset);
}
"""
CLONE = "SET statement_timeout = '15s'; CREATE OR REPLACE CAPTURE signed CLONE total"

subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{lab.LAB}/slow.so", "-x", "c", "-"], input=SHIM.encode(), check=True)
with lab.Cluster(n=5, flags=["--memory-mib", "512", "--shards", "5"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t DISTRIBUTED BY (n) AS SELECT n, md5(n::text) FROM generate_series(1, 1000000) n")
    lab.must(db, "CREATE CAPTURE total AS SELECT sum(n) FROM t"), cluster.whole()
    control = lab.timed(lab.must, db, CLONE)[1]
    cluster.kill(4), cluster.start(4, prefix=["env", f"LD_PRELOAD={lab.LAB}/slow.so"]), cluster.wait(4)
    outcome, seconds = lab.timed(lab.run, db, CLONE)
lab.verdict(seconds > 14, f"a clone takes {control} s, and beside the restarted holder {seconds} s: {outcome}")

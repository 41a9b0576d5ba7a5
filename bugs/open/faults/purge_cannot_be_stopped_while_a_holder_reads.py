"""Nothing stops a PURGE that waits for a restarted holder to read its table, and it takes effect after its timeout.

Promise: docs/limits.md: a timeout stops a statement within seconds, unless it has begun to commit.
journal/bugs/capture_cannot_be_stopped_while_a_holder_reads.md counts this same wait within a commit as a bug: mended.
What happens: one node of five restarts on a disk that takes two seconds for each large read, for half a minute. Under a
`statement_timeout` of 2 s, a PURGE runs until the disk is quick again. It then commits, and gives WI004.
Cause: a purge answers for all its table's old files (`promises_only_new = false` in tables/src/commit.rs).
Their holders are asked past the point of no return. Only `publish` (publication.rs) calls `await_holders` before that.
Control: a clone beside the same holder is stopped on time.
"""
import os
import subprocess
import threading
import lab

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *buffer, size_t bytes, off64_t offset) {
  if (bytes >= 1 << 18 && !access(getenv("SLOW"), F_OK)) sleep(2);
  return syscall(SYS_pread64, file, buffer, bytes, offset);
}
"""
SLOW = f"{lab.LAB}/slow"

subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{SLOW}.so", "-x", "c", "-"], input=SHIM.encode(), check=True)
with lab.Cluster(n=5, flags=["--memory-mib", "512", "--shards", "5"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t DISTRIBUTED BY (n) AS SELECT n, md5(n::text) FROM generate_series(1, 1000000) n")
    lab.must(db, "CREATE CAPTURE total AS SELECT sum(n) FROM t"), lab.must(db, "PURGE TABLE t"), cluster.whole()
    open(SLOW, "w").close()
    cluster.kill(4), cluster.start(4, prefix=["env", f"LD_PRELOAD={SLOW}.so", f"SLOW={SLOW}"]), cluster.wait(4)
    threading.Timer(30, os.remove, [SLOW]).start()
    lab.must(db, "SET statement_timeout = '2s'")
    outcome, seconds = lab.timed(lab.run, db, "CREATE CAPTURE signed CLONE total")
    assert "57014" in outcome and seconds < 7, "the control fails"
    outcome, seconds = lab.timed(lab.run, db, "PURGE TABLE t")
lab.verdict(seconds > 15, f"under a timeout of 2 s, a purge takes {seconds} s: {outcome}")

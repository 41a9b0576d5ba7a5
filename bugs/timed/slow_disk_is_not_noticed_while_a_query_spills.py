"""A node with a slow disk is not put aside for as long as queries spill, though the spills never reach the disk.

Promise: docs/operating.md, Slow nodes: a node limps "if its disk, alone among its neighbours', keeps taking over a
second for a small write, though it moves under a megabyte a second", and then no write on another node waits for it.
journal/bugs/slow_disk_is_not_noticed_while_a_table_is_read.md: mended.
What happens: six nodes. On one, each sync of a file takes 2 s. An analyst repeats a DISTINCT that takes a second. Its
spills are deleted while the kernel still has them in memory. The node stays `up`, and every insert on another node
takes seconds. The control: the analyst stops. The node then limps, and inserts are quick.
Cause: `moved_bytes` (cluster/src/disk/pace.rs) counts `write_bytes` of /proc/self/io, which grows when a page is made
dirty. It does not take off `cancelled_write_bytes`, which here are all but a few kilobytes a second of that.
"""
import subprocess
import threading
import time
import lab

SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void lag() { if (!access(getenv("SLOW"), F_OK)) sleep(2); }
int fsync(int file) { return lag(), syscall(SYS_fsync, file); }
int fdatasync(int file) { return lag(), syscall(SYS_fdatasync, file); }
"""
LIBRARY, SLOW = f"{lab.LAB}/shim.so", f"{lab.LAB}/slow"
LIMPING = "SELECT count(*) FROM whatif.nodes WHERE state = 'limping'"
QUERY = "SELECT count(*) FROM (SELECT DISTINCT id, repeat(id::text, 250) FROM calls) d"


def keep_asking():
    analyst = cluster.connect((victim + 2) % 6)
    while not has_asked_enough.wait(0.5): answers.append(lab.timed(lab.must, analyst, QUERY)[1])


def counters():
    counts = dict(line.split(": ") for line in open(f"/proc/{cluster.procs[victim].pid}/io"))
    return {name: int(count) for name, count in counts.items() if name.endswith("bytes")}


def quickest_insert_after(seconds):
    before = counters()
    time.sleep(seconds)
    rates = {name: (count - before[name]) // seconds for name, count in counters().items()}
    took = min(lab.timed(lab.must, db, "INSERT INTO t SELECT generate_series(1, 200)")[1] for _ in range(2))
    print(f"a second: {rates}; limping: {lab.run(db, LIMPING)}; an insert takes {took} s, a query {answers[-1:]} s")
    return took


subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", LIBRARY, "-x", "c", "-"], input=SHIM.encode(), check=True)
cluster = lab.Cluster(n=6, flags=["--memory-mib", "512", "--shards", "12"])
cluster.start(*range(6), prefix=["env", f"LD_PRELOAD={LIBRARY}", "sh", "-c", f'SLOW={SLOW}-$$ exec "$0" "$@"'])
assert cluster.wait(*range(6)) and cluster.whole() is not None
victim = next(i for i in range(6) if not cluster.votes(i))
db = cluster.connect((victim + 1) % 6)
lab.must(db, "CREATE TABLE t (a int) DISTRIBUTED BY (a); CREATE TABLE calls (id int) DISTRIBUTED BY (id)")
lab.must(db, "INSERT INTO calls SELECT generate_series(1, 600000)")
has_asked_enough, answers = threading.Event(), []
threading.Thread(target=keep_asking, daemon=True).start()
quickest_insert_after(5)
open(f"{SLOW}-{cluster.procs[victim].pid}", "w").close()
trial = quickest_insert_after(45)
has_asked_enough.set()
control = quickest_insert_after(30)
assert control < 1.5, "the control fails"
lab.verdict(trial > 2, f"beside a slow disk an insert takes {trial} s while a query spills, and else {control} s")

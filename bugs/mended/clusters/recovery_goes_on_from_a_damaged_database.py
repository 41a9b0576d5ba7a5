"""Of two voters that are left, a recovery goes on from the one whose database is damaged, and gives up the sound one for good.

Promise (docs/operating.md): "One voter's damage is mended by itself."

The command must refuse the damaged one before the other hears of a new epoch, and go on from the other when it is run again.

Cause: the database was looked at only after the epoch had been noted (crates/cluster/src/etcd/recover.rs).
"""
import os, shutil, subprocess, time
from lab import Cluster, LAB, WHATIF, failed, verdict

KEY = b"whatif/state/names/orders"

# As in a cluster that has run for an hour, a new voter gets its leader's database, and not the log from its beginning.
# The first voter that a recovery starts is the damaged one, whichever it chooses.
with open(f"{LAB}/etcd", "w") as program:
    program.write(f"""#!/bin/sh
case "$*" in *force-new-cluster*) mkdir {LAB}/damaged && sed -i s,state/names/orders,state/oames/orders,g "$(
    for flag; do case $flag in /*/voter/etcd) echo $flag;; esac; done)/member/snap/db";; esac
exec {shutil.which("etcd")} "$@" --snapshot-count=20
""")
os.chmod(f"{LAB}/etcd", 0o755)
os.environ["PATH"] = f"{LAB}:{os.environ['PATH']}"

def recover():
    command = [WHATIF, "cluster", "recover", "--via", c.peer(3), "--credentials", f"{c.dir}/credentials"]
    print(*(done := subprocess.run(command, timeout=250, capture_output=True, text=True)).stdout.splitlines(), done.stderr, sep="\n")
    return done.returncode == 0

def is_stored(node): return KEY in open(f"{c.data(node)}/voter/etcd/member/snap/db", "rb").read()

with Cluster(n=5, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None and not failed(c.sql(0, "CREATE TABLE orders (id int)"))
    while not (is_stored(3) and is_stored(4)): time.sleep(0.2)
    time.sleep(3), c.kill(0, 1, 2)  # by then etcd has taken a snapshot, and does not write the name again from its log
    assert not recover() and os.path.exists(f"{LAB}/damaged")
    is_recovered = recover()
    print("we give", got := c.sql(3, "SET unreachable_timeout = '30s'; SELECT count(*) FROM orders"), "\nright   [(0,)]")
    verdict(not is_recovered or got != [(0,)], "a recovery gives up a sound database for a damaged one")

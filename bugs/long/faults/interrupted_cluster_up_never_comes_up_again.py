"""After a `cluster up` that was cut short in its recovery, no later `cluster up` starts the cluster.

Promise (docs/recovery.md): `cluster up` "gives the command itself, once every node answers", if
no voter's log is missing and no node knows of a later change. Here every node is on its own, whole disk.
What happens: the power fails just after a log says "founded anew". The next `up` waits (for 300 s, and then kills the nodes). The logs
call that voter "silent, lost its disk or cannot start". Nothing is lost: `cluster recover` by hand mends it. Also on 2 and 4 nodes.
Cause: crates/cluster/src/etcd/recover.rs `refound` marks the log `is_refounding`, so it reports Idle and counts as missing, and the
unattended `recover` goes on only at `Obstacle::Restarted` (`is_complete`).
Control: `up` after a power cut at rest.
"""
import contextlib
import glob
import json
import os
import subprocess
import time
import lab

D = lab.LAB + "/c"
UP = [lab.WHATIF, "cluster", "up", "--nodes", "3", "--data", D, "--port", "15000", "--", "--memory-mib", "512"]
def foundings(): return sum(open(path).read().count("founded anew") for path in glob.glob(D + "/node-*.log"))

def power_cut():
    for node in json.load(open(D + "/cluster.json"))["nodes"]:
        with contextlib.suppress(OSError): os.killpg(node["pid"], 9)
    time.sleep(1)

def comes_up():
    with contextlib.suppress(subprocess.TimeoutExpired): return subprocess.run(UP, timeout=75, stderr=subprocess.DEVNULL).returncode == 0

assert comes_up()
power_cut()
assert comes_up(), "the control fails"
power_cut()
before, up = foundings(), subprocess.Popen(UP)
while foundings() == before and up.poll() is None: time.sleep(0.01)
time.sleep(0.1), up.kill(), power_cut()
lab.verdict(not comes_up(), "cluster up does not return within 75 s, with every node on its own disk")

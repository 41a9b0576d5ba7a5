"""The operator's hour (`scale/hour`) on 26 nodes in three zones, at four times what they can serve. One zone loses power in it.

Every batch must commit, no statement may go a minute without a reply, no node may pass its memory limit, and the nodes must
be idle within 30 s of the end of load and repair. Every quote that is judged must be DuckDB's.

    LIMIT_S=1800 taskset -c 0-15 bugs/run bugs/checks/overloaded_hour.py [SEED [SECONDS]]

The last three cores are the clients'. What the nodes can serve is reckoned from the processor time that light traffic adds
to that of the feed alone.
"""
import csv
import glob
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from lab import LAB, WHATIF, Cluster, verdict

NODES, ZONES, MEMORY_MIB, CALLS = 26, 3, 1024, 26_000_000
OVERLOAD, LIGHT = 4, 0.1
TRAFFIC = {"analysts": 400, "burst": 40, "quotes-a-second": 200, "programs-a-second": 50}
IDLE_WITHIN_S, IDLE_CORES_A_NODE = 30, 0.05
SEED, SECONDS = map(int, sys.argv[1:] + ["1", "180"][len(sys.argv) - 1:])
CORES = sorted(os.sched_getaffinity(0))
NODE_CORES, CLIENT_CORES = CORES[:-3][:NODES // 2], CORES[-3:]
LOST = range(0, NODES, ZONES)


def processor_s():
    stats = [Path(f"/proc/{cluster.procs[node].pid}/stat").read_text() for node in range(NODES) if cluster.alive(node)]
    return sum(int(ticks) for stat in stats for ticks in stat.rsplit(") ", 1)[1].split()[11:13]) / 100


def drive(step, name, share, seconds):
    """Sends that share of the hour's traffic beside the feed. Gives whether the driver is content."""
    addresses = ",".join(f"127.0.0.1:{cluster.port + node}" for node in range(NODES))
    options = f"--calls {CALLS} --copies 1 --seconds {seconds} --calls-a-minute 20000 --seed {SEED} --out {LAB}/{name}"
    rates = [f"--{flag}={round(rate * share)}" for flag, rate in TRAFFIC.items()]
    command = [sys.executable, "-Bm", "scale.hour", step, addresses, *options.split(), *rates]
    return subprocess.run(command, check=False).returncode == 0


def cores_used(name, share, seconds=30):
    before = processor_s()
    drive("run", name, share, seconds)
    return (processor_s() - before) / seconds


def seconds_until_idle():
    began = time.time()
    while (waited := time.time() - began) < 4 * IDLE_WITHIN_S:
        before = processor_s()
        time.sleep(5)
        if (processor_s() - before) / 5 < IDLE_CORES_A_NODE * (NODES - len(LOST)):
            break
    return waited


cluster = Cluster(n=NODES, flags=["--memory-mib", str(MEMORY_MIB)])
for node in range(NODES):
    core = NODE_CORES[node % len(NODE_CORES)]
    cluster.start(node, extra=["--zone", f"zone-{node % ZONES}"], prefix=["taskset", "-c", str(core)])
os.sched_setaffinity(0, CLIENT_CORES)
assert cluster.wait(*range(NODES)) and cluster.whole() is not None and drive("setup", "setup", 0, 0)

drive("run", "warm", LIGHT, 30)
light = cores_used("light", LIGHT) - cores_used("feed", 0)
share = OVERLOAD * LIGHT * len(NODE_CORES) / light
print(f"{LIGHT} of the hour's traffic takes {light:.2f} of {len(NODE_CORES)} cores, so {share:.2f} of it is sent")

threading.Timer(SECONDS * 0.45, cluster.kill, LOST).start()
are_quotes_right = drive("run", "hour", share, SECONDS)
whole_s, idle_s = cluster.whole(1, within=900), seconds_until_idle()

files = glob.glob(f"{LAB}/hour/*.csv")
subprocess.run([f"{WHATIF}-bench", "report", *files], check=True)
requests = [request for path in files for request in csv.DictReader(Path(path).read_text().splitlines())]
unanswered = Counter(it["class"] for it in requests if it["miss"] == "timeout" and it["group"] != "freshness")
peak_mib = max(cluster.peak.values())
print(f"outcomes {Counter(it['miss'] or 'answered' for it in requests)}; at most {peak_mib} MiB")
print(f"whole {whole_s} s after the load, and idle {idle_s:.0f} s after that")
broken = {
    "a quote was wrong, or none was judged": not are_quotes_right,
    f"these were not committed or had no reply: {dict(unanswered)}": unanswered,
    "a node passed its memory limit": peak_mib > MEMORY_MIB,
    "a node died": not all(cluster.alive(node) for node in range(NODES) if node not in LOST),
    "repair did not end": whole_s is None,
    "the nodes stayed busy": idle_s > IDLE_WITHIN_S,
}
verdict(any(broken.values()), "; ".join(what for what, happened in broken.items() if happened) or "the hour breaks down")

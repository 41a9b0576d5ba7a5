"""Each kind of file call fails once, in turn, at a cluster's start and in `cluster recover`. Nothing may be lost.

Promise: docs/operating.md: a restart loses nothing. docs/recovery.md: a recovery goes on from the best log that is left.
No copy can hide a loss: at a start the call fails on all three nodes, and a recovery has only one disk left.
It takes a quarter of an hour, so set LIMIT_S. An argument picks the calls that have that text.
"""
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

import lab
from file_calls import Fault

NODES, CLUSTERS = range(3), 10
PATIENT = "SET unreachable_timeout = '40s';"
Step = Callable[[lab.Cluster, list[Fault]], None]


def start(cluster: lab.Cluster, faults: list[Fault]) -> None:
    for node, fault in enumerate(faults):
        fault.arm(), cluster.start(node, prefix=fault.prefix(cluster.data(node)))
    end = time.time() + 40
    while all(map(cluster.alive, NODES)) and cluster.whole(within=0.1) is None:
        assert time.time() < end, f"it neither ends nor becomes whole: {cluster.log(0)}"


def recovery(cluster: lab.Cluster, faults: list[Fault]) -> None:
    def succeeds() -> bool:
        flags = ["--via", cluster.peer(0), "--credentials", f"{cluster.dir}/credentials"]
        return not subprocess.run([lab.WHATIF, "cluster", "recover", *flags], capture_output=True).returncode

    cluster.wipe(1, 2), cluster.start(0, prefix=faults[0].prefix(cluster.data(0))), cluster.start(1, 2)
    time.sleep(3), faults[0].arm()
    if not succeeds():
        if not cluster.alive(0):  # the rest of its start has failed, and said so
            cluster.kill(0), cluster.start(0), time.sleep(3)
        assert succeeds(), f"a second recovery fails too: {cluster.log(0)}"


def run(step: Step, failing: int, kind: str = "") -> set[str]:
    """Gives the kinds of the calls that were made, unless one has failed."""
    cluster = idle.get()
    try:
        cluster.wipe(*NODES)
        for node in NODES:
            subprocess.run(["cp", "-a", cluster.data(node) + "-sound", cluster.data(node)], check=True)
        step(cluster, faults := [Fault(f"{cluster.dir}/armed-{node}", failing, kind) for node in NODES])
        kinds = faults[0].kinds()
        cluster.kill(*NODES), cluster.start(*NODES)
        assert cluster.wait(*NODES), f"it does not start again: {cluster.log(0)}"
        got = cluster.sql(0, f"{PATIENT} INSERT INTO payments VALUES (0); SELECT sum(n) FROM payments")
        assert got == [(5050,)], got
        return kinds
    finally:
        cluster.kill(*NODES), cluster.wipe(*NODES), idle.put(cluster)


def outcome(step: Step, kind: str) -> str:
    try:
        return "not reached" if run(step, 0, kind) else "survived"
    except AssertionError as loss:
        print(f"{step.__name__}, {kind.strip()}: {loss}")
        return "lost"


def loses(step: Step) -> bool:
    kinds = sorted(kind for kind in run(step, -1) if "".join(sys.argv[1:]) in f"{step.__name__}, {kind}")
    print(f"{step.__name__}: {len(kinds)} kinds of call")
    outcomes = list(pool.map(lambda kind: outcome(step, kind), kinds))
    print(f"{step.__name__}:", {name: outcomes.count(name) for name in set(outcomes)})
    assert 2 * outcomes.count("not reached") <= len(kinds) and (kinds or sys.argv[1:]), "the shim does nothing"
    return "lost" in outcomes


def found(place: int) -> None:
    cluster = lab.Cluster(f"disks/{place}", len(NODES), 15432 + 100 * place, ["--memory-mib", "512", "--shards", "1"])
    cluster.start(*NODES), cluster.wait(*NODES), cluster.whole()
    for text in "CREATE TABLE payments AS SELECT generate_series(1, 99) AS n", "INSERT INTO payments VALUES (100)":
        lab.must(cluster.connect(), text)
    cluster.kill(*NODES)
    for node in NODES:
        cluster.back_up(node, "-sound"), shutil.rmtree(cluster.data(node))
    idle.put(cluster)


subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32G", "--mkdir", "lab", f"{lab.LAB}/disks"], check=True)
idle: SimpleQueue[lab.Cluster] = SimpleQueue()
with ThreadPoolExecutor(CLUSTERS) as pool:
    list(pool.map(found, range(CLUSTERS)))
    lab.verdict(any([loses(start), loses(recovery)]), "one failed call has lost data, or kept the cluster down")

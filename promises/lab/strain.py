"""Episodes in which no node is lost: its users, its disk or its processor wear it down."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from ..record import ANSWERING, BESET, SAFE, now

SMALL_CORES, SMALL_MEMORY_MIB = 2, 1024
# The documents allow a quarter more than `--memory-mib`. Far past that, the lab saves the machine.
RESIDENT_MIB, FATAL_MIB = SMALL_MEMORY_MIB * 4 // 3, SMALL_MEMORY_MIB * 3
WINDING_DOWN_S = 15
FULL_S, ROT_S, LIMP_S = 60, 15, 20


def hostile_statements(stage, rng):
    """Small nodes get every hostile statement, two at a time, beside the everyday load."""
    nodes, cores = stage.cluster.nodes, sorted(os.sched_getaffinity(0))
    stage.phase(SAFE, nodes)
    for node in nodes:
        own = {cores[(node.index * SMALL_CORES + n) % len(cores)] for n in range(SMALL_CORES)}
        node.kill()
        node.start(cores=own, flags=["--memory-mib", str(SMALL_MEMORY_MIB)])
    if stage.await_whole(nodes):
        stage.phase(BESET, [])
        stage.note("hostile statements", nodes)
        peaks = dict.fromkeys(nodes, 0)
        with repeating(lambda: _watch_memory(peaks), every_s=0.05):
            stage.attack(rng)
        for node, peak in peaks.items():
            if peak > RESIDENT_MIB:
                stage.breach(f"node {node.index} held {peak} MiB of {SMALL_MEMORY_MIB}")
            if not node.running:
                stage.breach(f"node {node.index} exited under hostile statements")
        _expect_rest(stage, [node for node in nodes if node.running])
    stage.phase(SAFE, nodes)
    for node in nodes:
        node.kill()
        node.start()


def _watch_memory(peaks):
    for node in peaks:
        peaks[node] = max(peaks[node], node.resident_mib())
        if peaks[node] > FATAL_MIB:
            node.signal(signal.SIGKILL)


def _expect_rest(stage, nodes):
    """A thread that still works for a stopped statement never sleeps. Everyday ones soon do."""
    busy = {(node.index, thread) for node in nodes for thread in node.runnable_threads()}
    deadline = now() + WINDING_DOWN_S
    while busy and now() < deadline:
        time.sleep(0.1)
        busy &= {(node.index, thread) for node in nodes for thread in node.runnable_threads()}
    if busy:
        stage.breach(f"these nodes' threads ran on for {WINDING_DOWN_S} s: {sorted(busy)}")


def rot(stage, rng):
    """A bit flips in every stored file of one or two running nodes, and then in every new one."""
    victims = stage.aim(rng.choice([1, 2]), rng)
    stage.phase(ANSWERING, victims)
    spoiled = {node: {} for node in victims}
    for node in victims:
        stage.note("rot", [node])
    deadline = now() + ROT_S
    while now() < deadline:
        for node in victims:
            node.disk.rot(spoiled[node], rng)
        time.sleep(1)
    for node in victims:
        node.disk.mend(spoiled[node])


def every_disk_filled_once(stage, rng):
    """Each node gives up its ballast, so the catalog lives and reads go on."""
    nodes = stage.cluster.nodes
    stage.phase(ANSWERING, [])
    stage.note("every disk filled once", nodes)
    for node in nodes:
        node.disk.fill()
    time.sleep(FULL_S / 3)
    for node in nodes:
        node.disk.free()
    stage.expect_commit("with room on every disk again")
    deadline = now() + FULL_S
    while not all(node.disk.has_ballast() for node in nodes):
        if now() > deadline:
            return stage.breach(f"a node has room, and no ballast after {FULL_S} s")
        time.sleep(0.3)


def every_disk_full(stage, rng):
    """Whatever a node frees is taken too. No node is restarted, and writes have to come back."""
    nodes = stage.cluster.nodes
    stage.phase(SAFE, [])
    stage.note("every disk full", nodes)
    with repeating(lambda: [node.disk.fill() for node in nodes], every_s=rng.choice([0.2, 5])):
        time.sleep(FULL_S)
    for node in nodes:
        node.disk.free()
    stage.expect_commit("with room on every disk again")


def limping(stage, rng):
    """One or two nodes run 3% of the time."""
    victims = stage.aim(rng.choice([1, 2]), rng)
    stage.phase(ANSWERING, victims)

    def stumble(node):
        node.signal(signal.SIGSTOP)
        time.sleep(0.97)
        node.signal(signal.SIGCONT)

    with ExitStack() as stack:
        for node in victims:
            stage.note("limp", [node])
            stack.enter_context(repeating(lambda node=node: stumble(node), every_s=0.03))
        time.sleep(LIMP_S)


@contextmanager
def repeating(action, every_s):
    """Does it in the background while the context lasts. If it fails, so does the run."""
    ended = threading.Event()

    def repeat():
        action()
        while not ended.wait(every_s):
            action()

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(repeat)
        try:
            yield
        finally:
            ended.set()
        running.result()

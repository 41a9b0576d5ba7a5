"""Larkspur's analysts against a cluster of one-core nodes on this machine, for comparing commits.

Each round starts a new cluster, fills it, makes one copy of each capture, and sends three loads. The round's number is
their seed, so that two programs are asked the same. The driver checks answers against reruns, and a wrong one is fatal.
"""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from .systems import Cluster, heap_mib
from .workload import CACHE, ROOT

FLAT_OUT_S = 8
ALONE_S = 2
ALL = re.compile(r"^all +(\d+) +\d+ +(\S+)", re.M)
GROUP = re.compile(r"^(everyday|others|every_term|why_not) +(\d+) +(\d+) +(\S+) +(\S+) +(\S+)$", re.M)


def run(args):
    binaries = [built(args.against), args.binary] if args.against else [args.binary]
    cores = reserve_cores(args.nodes)
    for seed in args.rounds:
        for binary in binaries:
            print(f"== round {seed}, {binary}")
            with Cluster(binary, cores, args.port) as cluster:
                for line in measure(cluster, Driver(cluster, args, seed), args):
                    print(line, flush=True)


def reserve_cores(nodes):
    """One for each node. This process and the driver keep the others."""
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) > nodes, "each node needs a core, and the driver another"
    os.sched_setaffinity(0, cores[nodes:])
    return cores[:nodes]


def built(commit):
    binary = CACHE / f"whatif-{commit}"
    if not binary.exists():
        with tempfile.TemporaryDirectory() as source:
            archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
            subprocess.run(["cargo", "build", "--release", "--locked", "--bin", "whatif"], cwd=source, check=True)
            shutil.copy(Path(source, "target/release/whatif"), binary)
    return binary


class Driver:
    """`whatif-bench` against one cluster. Each method returns what it printed."""

    def __init__(self, cluster, args, seed):
        self.program, self.seed = args.driver, seed
        self.larkspur = ["--addresses", ",".join(cluster.addresses), "--calls", args.calls_a_node * args.nodes]

    def run(self, command, *flags):
        line = [self.program, command, *self.larkspur, "--copies", 1, *flags]
        return subprocess.check_output([str(part) for part in line], text=True)

    def load(self, seconds, *flags):
        return self.run("load", "--seed", self.seed, "--seconds", seconds, *flags)

    def flat_out(self, analysts, seconds, *flags):
        return self.load(seconds, "--flat-out", "--analysts", analysts, "--checks", 0, *flags)


def measure(cluster, driver, args):
    with heap_mib(cluster.pids) as heaps:
        took_s = {step[:2]: step[2] for step in re.findall(r"^(\w+) (\w+) +([\d.]+) s", driver.run("setup"), re.M)}
    yield f"set-up: filled in {took_s['fill', 'calls']} s, largest heap {max(heaps):.0f} MiB"
    for name, size in cluster.run("SELECT name, bytes FROM whatif.captures ORDER BY name"):
        yield f"  {name} {took_s['capture', name]} s, plain query {took_s['plain', name]} s, {size / 1e6:.0f} MB"

    yield f"one analyst: {summary(driver.flat_out(1, FLAT_OUT_S))}"
    for name in args.alone:
        report = driver.flat_out(1, ALONE_S, "--only", name)
        yield f"  only {name}: p50 {ALL.search(report)[2]} ms, {cpu_ms(report):.1f} CPU-ms"
    yield f"two analysts a node: {summary(driver.flat_out(2 * args.nodes, FLAT_OUT_S, '--only', 'everyday'))}"
    with heap_mib(cluster.pids) as heaps:
        report = driver.load(args.seconds, "--checks", 1)
    captures, checked = (re.search(rf"(\d+) {words}", report)[1] for words in ("captures", "answers were checked"))
    yield f"working day: {summary(report)}"
    yield f"  {captures} captures made, {checked} answers checked, largest heap {max(heaps):.0f} MiB"


def cpu_ms(report):
    return float(re.search(r"([\d.]+) in all", report)[1]) * 1e3 / int(ALL.search(report)[1])


def summary(report):
    rate = re.search(r"[\d.]+ a second", report)[0]
    groups = ("  {} {} asked, {} missed, p50 {} p99 {} longest {} ms".format(*row) for row in GROUP.findall(report))
    return "\n".join([f"{rate}, {cpu_ms(report):.2f} CPU-ms each", *groups])

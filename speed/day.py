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
GROUP = re.compile(r"^(everyday|others|every_term|why_not) +(\d+) +(\d+) +(\S+) +(\S+) +(\S+)$", re.M)


def run(args):
    binaries = [built(args.against), args.binary] if args.against else [args.binary]
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) > args.nodes, "each node needs a core, and the driver another"
    os.sched_setaffinity(0, cores[args.nodes :])
    for seed in range(1, args.rounds + 1):
        for binary in binaries:
            print(f"== round {seed}, {binary}")
            with Cluster(binary, cores[: args.nodes], args.port) as cluster:
                for line in measure(cluster, args, seed):
                    print(line, flush=True)


def built(commit):
    binary = CACHE / f"whatif-{commit}"
    if not binary.exists():
        with tempfile.TemporaryDirectory() as source:
            archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
            subprocess.run(["cargo", "build", "--release", "--locked", "--bin", "whatif"], cwd=source, check=True)
            shutil.copy(Path(source, "target/release/whatif"), binary)
    return binary


def measure(cluster, args, seed):
    def drive(command, *flags):
        larkspur = ["--addresses", ",".join(cluster.addresses), "--calls", args.calls_a_node * args.nodes, "--copies", 1]
        return subprocess.check_output([str(part) for part in (args.driver, command, *larkspur, *flags)], text=True)

    def load(*flags):
        report = drive("load", "--seed", seed, *flags)
        rate, captures, checked = (
            re.search(rf"([\d.]+) {words}", report)[1]
            for words in ("a second", "captures", "answers were checked")
        )
        cpu_ms = float(re.search(r"([\d.]+) in all", report)[1]) * 1e3 / int(re.search(r"^all +(\d+)", report, re.M)[1])
        yield f"  {rate} a second, {cpu_ms:.2f} CPU-ms each, {captures} captures made, {checked} answers checked"
        for group, requests, missed, p50, p99, longest in GROUP.findall(report):
            yield f"  {group:<11}{requests:>7} asked, {missed} missed, p50 {p50} p99 {p99} longest {longest} ms"

    with heap_mib(cluster.pids) as heaps:
        took_s = {step[:2]: step[2] for step in re.findall(r"^(\w+) (\w+) +([\d.]+) s", drive("setup"), re.M)}
    yield f"set-up: filled in {took_s['fill', 'calls']} s, largest heap {max(heaps):.0f} MiB"
    for name, size in cluster.run("SELECT name, bytes FROM whatif.captures ORDER BY name"):
        yield f"  {name:<13}{took_s['capture', name]:>6} s, plain query {took_s['plain', name]} s, {size / 1e6:.0f} MB"

    yield "one analyst, flat out:"
    yield from load("--flat-out", "--analysts", 1, "--seconds", FLAT_OUT_S, "--checks", 0)
    yield "two analysts a node, flat out:"
    yield from load("--flat-out", "--analysts", 2 * args.nodes, "--seconds", FLAT_OUT_S, "--only", "everyday", "--checks", 0)
    yield "working day:"
    with heap_mib(cluster.pids) as heaps:
        yield from load("--seconds", args.seconds, "--checks", 1)
    yield f"  largest heap {max(heaps):.0f} MiB"

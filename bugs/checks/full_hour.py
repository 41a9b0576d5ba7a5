"""The operator's hour (`scale/hour`) on a few full-sized nodes, each of which is asked what one of a thousand would be.

A scan costs a node the same at any size, so people and programs come at the full rate. Quotes and new calls are cut to about these nodes'
share. People, quotes and programs are different users, and no capture is left out. `faults` has what must hold.

    LIMIT_S=1800 taskset -c 0-11 bugs/run bugs/checks/full_hour.py --cores-a-node 2 --slow 1 1.2 1.4 1.7 2 --lose 2

The last two cores are the clients' and the voters'. A node of 15 million calls takes 3 GiB of memory and 3 GB of disk.
"""
import argparse
import csv
import itertools
import os
import re
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from lab import LAB, Cluster, must, verdict
from scale.hour.business import FOLLOWING, Business

Request = dict[str, str]

TARGETS_MS = {"everyday": 25, "quotes": 50, "others": 300, "every_term": 1000, "why_not": 1000, "tariffs": 1000,
              "programs": 1000, "writes": 15_000, "freshness": 60_000}
UPKEEP = ("writes", "freshness")
COUNTERS = ["shed", "repeats", "terms_read_bytes", "cache_fills", "cached_levels", "refreshes", "repaired_bytes",
            "circuit_builds", "circuit_evictions", "circuit_runs", "booked_microseconds", "gate_silences"]
#: The driver moves 20 customers a batch, who are on one node in fifty among a thousand.
DRIVER = ("import runpy, scale.hour.feed as feed; feed.MOVES_A_BATCH = 1; "
          "runpy.run_module('scale.hour', run_name='__main__')")
LEAD_S, IDLE_WITHIN_S, IDLE_CORES, HTTP_PORT = 10, 30, 0.08, 20432
#: Takes the given share of its core, a millisecond at a time, as a slower processor would.
TAX = """
import os, sys, time
share = float(sys.argv[1])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while now := time.monotonic():
    while time.monotonic() < now + 0.002 * share: pass
    time.sleep(max(0, now + 0.002 - time.monotonic()))"""


def arguments() -> argparse.Namespace:
    flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    counts = {"nodes": 5, "calls-a-node": 15_000_000, "cores-a-node": 1, "memory-mib": 3072, "seconds": 120,
              "quotes-a-second": 20, "programs-a-second": 50, "list-of-nodes": 999, "seed": time.time_ns() % 10**9}
    shares = {"people": 1.0, "programs-in-time": 0.95, "people-answered": 0.99}
    for name, default in (counts | shares).items():
        flags.add_argument(f"--{name}", type=type(default), default=default, help=f"default: {default}")
    flags.add_argument("--slow", type=float, nargs="*", default=[1], help="makes the nodes so many times slower, in turn")
    flags.add_argument("--lose", type=int, nargs="*", default=[], help="are killed after two fifths of the time")
    flags.add_argument("--keep", type=Path, help="a folder on the same disk, where the filled nodes are kept for later runs")
    flags.add_argument("--out", type=Path, default=Path(LAB, "hour"), help="for each request's wait")
    return flags.parse_args()


def copy_nodes(source: Path, target: Path) -> None:
    """Segments never change, so they are only linked."""
    def copy(path: str, to: str) -> None:
        (os.link if "/store/" in path else shutil.copy2)(path, to)

    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, copy_function=copy, ignore=shutil.ignore_patterns("*.log", "*.sock"))


class Rig(Cluster):
    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(n=args.nodes, flags=["--memory-mib", str(args.memory_mib)], kill_mib=2 * args.memory_mib)
        *own, first, second = sorted(os.sched_getaffinity(0))
        self.client_cores = [first, second]
        self.cores = [own[at:at + args.cores_a_node] for at in range(0, len(own), args.cores_a_node)][:self.n]
        os.sched_setaffinity(0, self.client_cores)

    def launch(self) -> None:
        for node in range(self.n):
            cores = ",".join(map(str, self.cores[node % len(self.cores)]))
            self.start(node, extra=["--http", f"127.0.0.1:{HTTP_PORT + node}"], prefix=["taskset", "-c", cores])
        assert self.wait(*range(self.n)) and self.whole(within=300) is not None, self.log(0)
        # Among a thousand nodes hardly any has a voter.
        for command in Path("/proc").glob("[0-9]*/comm"):
            with suppress(OSError):
                for thread in command.with_name("task").iterdir() if command.read_text() == "etcd\n" else []:
                    os.sched_setaffinity(int(thread.name), self.client_cores)

    def fill(self, business: Business, list_of_nodes: int) -> None:
        last = business.sizes["customers"] // self.n * list_of_nodes - 1
        with self.connect() as db:
            for _, statement in business.setup():
                must(db, statement)
            must(db, f"""DELETE FROM at_risk;
                INSERT INTO at_risk SELECT i FROM generate_series(0::bigint, {last}) i WHERE i * 7919 % 997 < 30""")

    def cpu_s(self) -> list[float]:
        return [time.clock_gettime(~self.procs[node].pid << 3 | 2) if self.alive(node) else 0 for node in range(self.n)]

    def has_all_copies(self, node: int, within_s: float) -> float | None:
        """After how long, if at all. Four nodes lack a voter, so they are never whole."""
        began = time.time()
        while (waited := time.time() - began) < within_s:
            if self.sql(node, "SELECT missing_copies, late_audits FROM whatif.health") == [(0, 0)]:
                return round(waited, 1)
            time.sleep(0.5)
        return None

    def settle(self, within_s: float) -> None:
        end = time.time() + within_s
        while time.time() < end:
            before = self.cpu_s()
            time.sleep(2)
            if max(now - old for now, old in zip(self.cpu_s(), before, strict=True)) < IDLE_CORES * 2:
                break


def counters(nodes: list[int]) -> Counter[str]:
    totals = Counter[str]()
    for node in nodes:
        text = urllib.request.urlopen(f"http://127.0.0.1:{HTTP_PORT + node}/metrics", timeout=60).read().decode()
        for name, labels, value in re.findall(r"^whatif_(\w+)_total(\S*) (\S+)", text, re.MULTILINE):
            totals[name + labels] += round(float(value)) * (name in COUNTERS)
    return totals


def is_in_time(request: Request) -> bool:
    return not request["miss"] and float(request["wait_ms"]) <= TARGETS_MS[request["group"]]


def report(requests: list[Request], lost_at: float) -> None:
    groups = defaultdict(list)
    for request in requests:
        groups[request["group"], float(request["due_unix_s"]) > lost_at].append(request)
    print(f"{'':18}{'sent':>6}{'in time':>9}{'p50 ms':>8}{'p99 ms':>8}{'longest':>8}  of those answered; then the misses")
    for (group, is_after), own in sorted(groups.items()):
        waits = sorted(float(it["wait_ms"]) for it in own if not it["miss"]) or [float("inf")]
        print(f"{group + ' after' * is_after:18}{len(own):6}{sum(map(is_in_time, own)) / len(own):9.1%}"
              f"{waits[len(waits) // 2]:8.0f}{waits[int(len(waits) * .99)]:8.0f}{waits[-1]:8.0f} ",
              dict(Counter(it["miss"] for it in own if it["miss"])))


def faults(requests: list[Request], args: argparse.Namespace) -> dict[str, bool]:
    def share_in_time(group: str) -> float:
        own = [is_in_time(it) for it in requests if it["group"] == group]
        return sum(own) / len(own) if own else 1

    scenarios = [it for it in requests if it["group"] not in UPKEEP]
    people = [it for it in scenarios if it["group"] not in ("programs", "quotes")]
    return {
        "too few people were answered": sum(not it["miss"] for it in people) < args.people_answered * len(people),
        "a scenario waited over 2 s": any(float(it["wait_ms"]) > 2000 for it in scenarios),
        "a scenario failed otherwise than by a refusal": any(it["miss"] not in ("", "53000") for it in scenarios),
        "too few programs were in time": share_in_time("programs") < args.programs_in_time,
        "quotes were late": share_in_time("quotes") < 0.99,
        "a batch was late": share_in_time("writes") < 1,
        "a capture was late": share_in_time("freshness") < 1,
    }


def play(rig: Rig, calls: int, args: argparse.Namespace) -> dict[str, bool]:
    rates = {"analysts": 400 * args.people, "burst": 40 * args.people, "programs-a-second": args.programs_a_second,
             "quotes-a-second": args.quotes_a_second, "calls-a-minute": 4000, "seconds": args.seconds, "calls": calls,
             "copies": 1, "seed": args.seed}
    addresses = ",".join(f"127.0.0.1:{rig.port + node}" for node in reversed(range(rig.n)))
    command = [sys.executable, "-Bc", DRIVER, "run", addresses, f"--out={args.out}",
               *(f"--{flag}={round(rate)}" for flag, rate in rates.items())]
    with rig.connect() as db:
        for capture in FOLLOWING:
            must(db, f"ALTER CAPTURE {capture} REFRESH EVERY '15 seconds'")
    kept = [node for node in range(rig.n) if node not in args.lose]
    taxes = [subprocess.Popen(["taskset", "-c", str(core), sys.executable, "-c", TAX, str(1 - 1 / times)])
             for cores, times in zip(rig.cores, itertools.cycle(args.slow)) for core in cores if times > 1]
    before, driver = counters(kept), subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    print(driver.stdout.readline(), end="")
    start = time.time() + LEAD_S
    lost_at = start + args.seconds * 0.4 if args.lose else float("inf")
    if args.lose:
        threading.Timer(lost_at - time.time(), rig.kill, args.lose).start()
    time.sleep(LEAD_S)
    used = rig.cpu_s()
    time.sleep(args.seconds)
    busy = [(now - old) / args.seconds / args.cores_a_node for now, old in zip(rig.cpu_s(), used, strict=True) if now]
    print("busy:", *(f"{share:.0%}" for share in busy), dict(counters(kept) - before))
    whole_s = rig.has_all_copies(kept[0], within_s=300)
    rig.settle(2 * IDLE_WITHIN_S)
    idle_s = time.time() - start - args.seconds
    print(f"three copies {whole_s} s after the load, and idle {idle_s:.0f} s after it")
    print(driver.communicate()[0], end="")
    for tax in taxes:
        tax.kill()
    requests = [it for path in args.out.glob("*.csv") for it in csv.DictReader(path.read_text().splitlines())]
    report(requests, lost_at)
    return faults(requests, args) | {
        "a quote was wrong": driver.returncode != 0,
        "a node died": not all(map(rig.alive, kept)),
        "repair did not end": whole_s is None,
        "the nodes stayed busy": idle_s > IDLE_WITHIN_S,
    }


def main() -> None:
    args = arguments()
    rig, calls = Rig(args), args.nodes * args.calls_a_node
    is_kept = args.keep and args.keep.exists()
    if is_kept:
        copy_nodes(args.keep, Path(rig.dir))
    rig.launch()
    if not is_kept:
        rig.fill(Business(calls, 1, []), args.list_of_nodes)
    rig.settle(120)
    if args.keep and not is_kept:
        rig.kill(*range(rig.n))
        copy_nodes(Path(rig.dir), args.keep)
        print(f"the nodes are kept in {args.keep}: run this again")
        sys.exit(1)
    broken = [what for what, happened in play(rig, calls, args).items() if happened]
    verdict(broken, "; ".join(broken) or "the hour breaks down")


main()

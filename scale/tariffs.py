"""A day of heavy scenarios on small nodes: none may die or pass its bound, and every answer must be PostgreSQL's.

    LIMIT_S=3600 taskset -c 0-11 bugs/run scale/tariffs.py --nodes 24 --memory-mib 256

Each node has one of the cores, in turn. Each scenario of tariffs.toml is drawn a few times, and PostgreSQL reruns every draw
before the day begins. Exits with 1 if a node died or passed its bound, or a scenario was refused, unanswered or wrong.
"""

import argparse
import os
import random
import re
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psycopg
from lab import Cluster, failed, must, postgres, quantiles, same, timed

sys.path.append(str(Path(__file__).resolve().parent.parent))
from speed.workload import Capture, edits, read_toml

CALLS_A_CUSTOMER = 300
THINKING_S_MAX = 2
#: How long the scenarios that are running when the day ends may go on.
CLOSING_S = 300
#: Each may hold a copy of the calls on disk.
RERUNS_AT_ONCE_MAX = 6
CHANGED_TABLE = re.compile(r"(?:UPDATE|INSERT INTO|DELETE FROM) (\w+)")


@dataclass
class Draw:
    """A scenario with its placeholders filled."""

    name: str
    weight: int
    capture: Capture
    statements: list
    right: list = None


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    defaults = {"nodes": 24, "memory-mib": 256, "analysts": 40, "seconds": 600, "calls": 3_000_000, "draws": 2, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    return parser.parse_args()


def fill(db, oracle, tables, sizes):
    """Makes the tables on the cluster, and copies them to PostgreSQL."""
    for table in tables:
        name, key = table["name"], table.get("distributed_by")
        create = f"CREATE TABLE {name} ({table['columns']})"
        must(db, f"{create} DISTRIBUTED {f'BY ({key})' if key else 'REPLICATED'}")
        must(db, table["rows"].format(**sizes))
        must(oracle, create.replace("TABLE", "UNLOGGED TABLE", 1))
        with db.cursor().copy(f"COPY {name} TO STDOUT") as rows, oracle.cursor().copy(f"COPY {name} FROM STDIN") as copy:
            for row in rows:
                copy.write(row)
    must(oracle, "ANALYZE")


def rerun(oracle, draw):
    """PostgreSQL's answer. Temporary copies hide the tables that change, so that reruns do not wait for each other's locks."""
    changes = edits(draw.statements)
    with psycopg.connect(oracle.info.dsn, autocommit=True) as db:
        must(db, "SET work_mem = '128MB'; SET max_parallel_workers_per_gather = 0")
        for table in {CHANGED_TABLE.match(change)[1] for change in changes}:
            must(db, f"CREATE TEMPORARY TABLE {table} AS TABLE public.{table}; ANALYZE {table}")
        for change in changes:
            must(db, change)
        draw.right = must(db, draw.capture.fill(draw.capture.query, draw.statements))


def prepare(cluster, args, cores):
    """Fills the cluster, makes the captures, and returns the draws with their right answers."""
    spec = read_toml("scale/tariffs.toml")
    captures = [Capture.parse(capture) for capture in spec["capture"]]
    sizes = {"calls": args.calls, "customers": args.calls // CALLS_A_CUSTOMER}
    rng = random.Random(args.seed)
    draws = [
        Draw(f"{capture.name}.{scenario.name}", scenario.weight, capture, scenario.draw(rng, sizes))
        for capture in captures
        for scenario in capture.scenarios
        for _ in range(args.draws)
    ]
    with cluster.connect() as db, postgres() as oracle:
        print(f"filled in {timed(fill, db, oracle, spec['table'], sizes)[1]} s")
        for capture in captures:
            print(f"captured {capture.name} in {timed(must, db, capture.create())[1]} s")
        with ThreadPoolExecutor(min(len(cores), RERUNS_AT_ONCE_MAX)) as pool:
            _, took_s = timed(lambda: list(pool.map(lambda draw: rerun(oracle, draw), draws)))
        print(f"PostgreSQL reran {len(draws)} draws in {took_s} s")
    return draws


def play(cluster, draws, args):
    """Returns the seconds that each scenario's right answers took, and what went wrong how often."""
    waits_s, faults = defaultdict(list), []
    end = time.monotonic() + args.seconds

    def analyst(rng):
        while time.monotonic() < end:
            (draw,) = rng.choices(draws, [draw.weight for draw in draws])
            answer, took_s = timed(cluster.sql, rng.randrange(args.nodes), draw.capture.what_if(draw.statements))
            if failed(answer):
                faults.append(f"{draw.name}: {answer}")
            elif not same(answer, draw.right):
                faults.append(f"{draw.name}: WRONG for {'; '.join(draw.statements)[:300]}")
            else:
                waits_s[draw.name].append(took_s)
            time.sleep(rng.random() * THINKING_S_MAX)

    rngs = [random.Random(f"{args.seed} {number}") for number in range(args.analysts)]
    analysts = [threading.Thread(target=analyst, args=[rng], daemon=True) for rng in rngs]
    for thread in analysts:
        thread.start()
    for thread in analysts:
        thread.join(max(0, end + CLOSING_S - time.monotonic()))
    faults += [f"unanswered {CLOSING_S} s after the day's end" for thread in analysts if thread.is_alive()]
    return dict(waits_s), Counter(faults)


def main():
    args = arguments()
    cores = sorted(os.sched_getaffinity(0))
    bound_mib = args.memory_mib * 5 // 4
    cluster = Cluster(n=args.nodes, flags=["--memory-mib", str(args.memory_mib)], kill_mib=args.memory_mib * 4 // 3)
    nodes = range(args.nodes)
    try:
        for node in nodes:
            cluster.start(node, prefix=["taskset", "-c", str(cores[node % len(cores)])])
        assert cluster.wait(*nodes, within=180) and cluster.whole() is not None, "the cluster did not start"
        waits_s, faults = play(cluster, prepare(cluster, args, cores), args)
        for node in nodes:
            if not cluster.alive(node):
                faults[f"node {node} died: {cluster.log(node)}"] += 1
            if cluster.peak[node] > bound_mib:
                faults[f"node {node} passed its bound of {bound_mib} MiB"] += 1
    finally:
        print(f"most resident, MiB: {sorted(cluster.peak.values())}")
        cluster.__exit__()
    for name, seconds in sorted(waits_s.items()):
        print(f"{name:42} {quantiles(seconds)}")
    for fault, count in faults.most_common():
        print(f"{count} × {fault}")
    print(f"{sum(map(len, waits_s.values()))} right answers, {faults.total()} faults")
    sys.exit(1 if faults or not waits_s else 0)


if __name__ == "__main__":
    main()

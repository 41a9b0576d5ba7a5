"""Sends the operator's hour to a running cluster. Faults are not made from here: `run` says which zone to cut off, and when.

    python -m scale.hour setup HOST:PORT,… --calls N
    python -m scale.hour alone HOST:PORT,… --calls N --out OUT
    python -m scale.hour run HOST:PORT,… --calls N --out OUT && whatif-bench report OUT/*.csv
    python -m scale.hour rerun HOST:PORT,… --calls N --out OUT

The brief's own day is a `run` with `--analysts 40 --thinking-s 60 --burst 0 --quotes-a-second 0 --programs-a-second 0`.

It signs in by psql's usual environment. `run` exits with 1 if a quote was wrong, or none could be judged, and `rerun` if a scenario was not shown to be right.
"""

import argparse
import asyncio
import multiprocessing
import pickle
import sys
import time
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import psycopg

from .alone import alone
from .business import FOLLOWING, Business, named
from .clients import Nodes
from .feed import BATCH_EVERY_S, LAST_MARKER, batches, feed, marker_of, watch
from .judge import judge, judged_rows
from .rerun import rerun
from .traffic import at_random, send

BURST_EVERY_S = 30
#: For signing in.
LEAD_S = 10
SETUP_TIMEOUT_S = 120
REFRESH_EVERY = "15 seconds"
#: The part of the run in which a rack is lost.
LOSS_BETWEEN = 0.3, 0.5
PLANNED = "batches.pickle"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["setup", "alone", "run", "rerun"])
    parser.add_argument("addresses", type=lambda text: text.split(","))
    parser.add_argument("--calls", type=int, required=True, help="how many the tables begin with")
    parser.add_argument("--without", nargs="*", default=[], help="captures of scale/tariffs.toml to leave out")
    parser.add_argument("--out", type=Path, default=Path("target/hour"))
    parser.add_argument("--after", type=Path, nargs="*", default=[], help="for `rerun`: the OUT of each earlier run, in order")
    defaults = {"copies": 5, "seconds": 600, "analysts": 400, "thinking-s": 10, "burst": 40, "quotes-a-second": 200,
                "programs-a-second": 50, "calls-a-minute": 200_000, "seed": time.time_ns() % 10**9}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    return parser.parse_args()


def setup(business: Business, connection: psycopg.Connection) -> None:
    connection.execute(f"SET statement_timeout = '{SETUP_TIMEOUT_S}s'")
    for label, statement in business.setup():
        began = time.monotonic()
        try:
            outcome = connection.execute(named(label, statement)).statusmessage
        except psycopg.errors.QueryCanceled as error:
            outcome = f"failed: {error}"
        print(f"{label:32}{time.monotonic() - began:8.2f} s, until {time.time():.2f}: {outcome}", flush=True)
    for capture in FOLLOWING:
        connection.execute(f"ALTER CAPTURE {capture} REFRESH EVERY '{REFRESH_EVERY}'")


def run(business: Business, connection: psycopg.Connection, args: argparse.Namespace) -> bool:
    rng, nodes = Random(args.seed), Nodes(args.addresses)
    args.out.mkdir(parents=True, exist_ok=True)
    rows, first = judged_rows(connection), marker_of(connection.execute(LAST_MARKER).fetchall()[0][0]) + 1
    zones = sorted({str(zone) for zone, in connection.execute("SELECT zone FROM whatif.nodes WHERE voter")})
    connection.close()
    planned = batches(business, rng, first, list(range(0, args.seconds, BATCH_EVERY_S)), args.calls_a_minute)
    start = time.time() + LEAD_S
    for batch in planned:
        batch.due += start
    chance = Random(f"loss {args.seed}")
    loss = f"cut off zone {chance.choice(zones)} at {start + args.seconds * chance.uniform(*LOSS_BETWEEN):.0f}"
    print(f"seed {args.seed}, from {time.strftime('%T', time.gmtime(start))}; for a loss, {loss}", flush=True)

    bursts = list(range(BURST_EVERY_S // 2, args.seconds, BURST_EVERY_S)) * args.burst
    people = [*at_random(rng, args.analysts / args.thinking_s, args.seconds), *bursts]
    kinds = [
        ("people", business.person, people, args.analysts + args.burst),
        ("quotes", business.quote, at_random(rng, args.quotes_a_second, args.seconds), args.quotes_a_second // 2),
        ("programs", business.program, at_random(rng, args.programs_a_second, args.seconds), args.programs_a_second),
    ]
    jobs = [
        partial(send, nodes, draw, Random(rng.random()), [start + it for it in offsets], connections, args.out / name)
        for name, draw, offsets, connections in kinds
    ]
    jobs += [partial(feed, nodes, planned, args.out / "feed"), partial(watch, nodes, planned, args.out / "freshness")]
    # A process for each, so that none is late for another's sake.
    processes = [multiprocessing.get_context("fork").Process(target=play, args=[job]) for job in jobs]
    for process in processes:
        process.start()
    for process in processes:
        process.join()

    (args.out / PLANNED).write_bytes(pickle.dumps(planned))
    judged, wrong = judge(rows, planned, args.out, rng)
    print(*wrong, f"{judged} quotes were held to DuckDB, and {len(wrong)} were wrong.", sep="\n")
    return (judged > 0 or not args.quotes_a_second) and not wrong and not any(process.exitcode for process in processes)


def play(job: Callable[[], Coroutine[Any, Any, None]]) -> None:
    asyncio.run(job())


def main() -> None:
    args = arguments()
    business = Business(args.calls, args.copies, args.without)
    with psycopg.connect(f"postgresql://whatif@{args.addresses[-1]}/whatif", autocommit=True, prepare_threshold=None) as connection:
        if args.step == "setup":
            setup(business, connection)
        elif args.step == "alone":
            alone(business, connection, Random(args.seed), args.out)
        elif args.step == "rerun":
            runs = {out: pickle.loads((out / PLANNED).read_bytes()) for out in [*args.after, args.out]}
            sys.exit(not rerun(business, connection, runs))
        elif not run(business, connection, args):
            sys.exit(1)


main()

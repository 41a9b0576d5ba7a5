"""Times scenarios on one core against DuckDB on one thread, and remakes the tables and the plot."""

import argparse
import csv
import multiprocessing
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import levels, render
from .measure import on_free_cores
from .suites import all_suites
from .systems import Cluster, Node
from .workload import ROOT

CACHE = ROOT / "target/speed"


def chosen(suite, args):
    return [capture for capture in suite.captures if not args.only or capture.name in args.only]


def run(args):
    cores, failures = sorted(os.sched_getaffinity(0)), []
    context = multiprocessing.get_context("spawn")
    with context.Manager() as shared, ProcessPoolExecutor(args.jobs, context) as pool:
        free = shared.Queue()
        for job in range(args.jobs):
            free.put((cores[2 * job % len(cores)], cores[(2 * job + 1) % len(cores)]))
        for suite in (all_suites()[name] for name in args.suites):
            folder = suite.files(CACHE, args.binary, args.size)
            jobs = [pool.submit(on_free_cores, free, suite.name, c, folder, args.binary) for c in chosen(suite, args)]
            failures += [f"{c.name}: {job.exception()!r}" for c, job in zip(chosen(suite, args), jobs) if job.exception()]
            captures, scenarios = zip(*(job.result() for job in jobs if not job.exception()))
            scenarios = [row for rows in scenarios for row in rows]
            write(args.results / f"{suite.name}.csv", scenarios)
            write(args.results / f"{suite.name}-captures.csv", captures)
            failures += [f"{render.label(row)} differs from DuckDB" for row in scenarios if not row["right"]]
            print(f"{suite.name}: {render.verdict(render.read(args.results, suite.name))}", flush=True)
    if failures:
        sys.exit("\n".join(failures))


def write(path, rows):
    def cell(value):
        if not isinstance(value, float):
            return value
        return f"{value:.3g}" if value < 100 else round(value)

    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w") as file:
        csv.writer(file, lineterminator="\n").writerows([rows[0], *(map(cell, row.values()) for row in rows)])


def compare_levels(args):
    suite, cores = all_suites()["larkspur"], sorted(os.sched_getaffinity(0))[: args.nodes]
    folder = suite.files(CACHE, args.binary, args.size)
    for capture in chosen(suite, args):
        lone = args.nodes == 1
        with Node(args.binary, folder, cores[0]) if lone else Cluster(args.binary, folder, cores, args.port) as service:
            for name, scenario, variant, took_ms, terms, way in levels.compare(suite, capture, folder, service):
                print(f"{name:<13}{scenario:<27}{variant:<8}{took_ms:>9.1f} ms{terms:>10} terms  {way}", flush=True)


def main():
    parser = argparse.ArgumentParser(prog="python -m speed", description=__doc__)
    commands = parser.add_subparsers(required=True)
    timing = argparse.ArgumentParser(add_help=False)
    timing.add_argument("--binary", type=Path, default=ROOT / "target/release/whatif")
    timing.add_argument("--size", type=float, default=1, help="a fraction of the full data, for a quick trial")
    timing.add_argument("--only", nargs="+", metavar="CAPTURE")

    command = commands.add_parser("run", parents=[timing], help="measure, check the answers, and write CSV files")
    command.add_argument("--suites", nargs="+", choices=all_suites(), default=list(all_suites()))
    command.add_argument("--jobs", type=int, default=1, help="captures side by side; each takes 2 cores and 4 GiB")
    command.add_argument("--results", type=Path, default=render.RESULTS)
    command.set_defaults(action=run)

    command = commands.add_parser("render", help="remake README.md's table and plot, and docs/speed.md's tables")
    command.set_defaults(action=lambda _: render.render())

    command = commands.add_parser("levels", parents=[timing], help="run the trade-offs of journal/levels.md both ways")
    command.add_argument("--nodes", type=int, default=1)
    command.add_argument("--port", type=int, default=15432, help="the first port of a cluster")
    command.set_defaults(action=compare_levels)

    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()

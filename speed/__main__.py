"""The timings behind docs/speed.md, and the journal's comparisons of commits."""

import argparse
import csv
import dataclasses
import multiprocessing
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import day, merging, plain, render, wide
from .costs import run as costs
from .measure import on_free_cores
from .suites import all_suites
from .workload import CACHE, ROOT


def chosen(suite, only):
    """The captures that have a scenario of these names, each with just those scenarios."""
    for capture in suite.captures:
        scenarios = [s for s in capture.scenarios if not only or {capture.name, f"{capture.name}.{s.name}"} & set(only)]
        if scenarios:
            yield dataclasses.replace(capture, scenarios=scenarios)


def run(args):
    cores, failures = sorted(os.sched_getaffinity(0)), []
    context = multiprocessing.get_context("spawn")
    with context.Manager() as shared, ProcessPoolExecutor(args.jobs, context) as pool:
        free = shared.Queue()
        for job in range(args.jobs):
            free.put((cores[2 * job % len(cores)], cores[(2 * job + 1) % len(cores)]))
        suites = [suite for suite in map(all_suites().get, args.suites) if any(chosen(suite, args.only))]
        folders = {suite.name: suite.files(CACHE, args.binary, args.size) for suite in suites}
        jobs = {
            suite.name: {
                capture.name: pool.submit(on_free_cores, free, suite.name, capture, folders[suite.name], args.binary)
                for capture in chosen(suite, args.only)
            }
            for suite in suites
        }
        for suite, of_suite in jobs.items():
            captures, scenarios = [], []
            for name, job in of_suite.items():
                if job.exception():
                    failures.append(f"{name}: {job.exception()!r}")
                    continue
                cost, rows = job.result()
                print(render.lines(cost, rows), flush=True)
                captures.append(cost)
                scenarios += rows
            failures += [f"{render.label(row)} differs from DuckDB" for row in scenarios if not row["right"]]
            if scenarios:
                print(f"{suite}: {render.verdict(scenarios)}", flush=True)
            if scenarios and not args.only:
                write(args.results / f"{suite}.csv", scenarios)
                write(args.results / f"{suite}-captures.csv", captures)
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


def main():
    parser = argparse.ArgumentParser(prog="python -m speed", description=__doc__)
    commands = parser.add_subparsers(required=True)
    program = argparse.ArgumentParser(add_help=False)
    program.add_argument("--binary", type=Path, default=ROOT / "target/release/whatif")

    command = commands.add_parser("run", parents=[program], help="measure, check the answers, and write CSV files")
    command.add_argument("--size", type=float, default=1, help="a fraction of the full data, for a quick trial")
    command.add_argument("--suites", nargs="+", choices=all_suites(), default=list(all_suites()))
    command.add_argument("--only", nargs="+", metavar="CAPTURE[.SCENARIO]", help="print these, and write no file")
    command.add_argument("--jobs", type=int, default=1, help="captures side by side; each takes 2 cores and 4 GiB")
    command.add_argument("--results", type=Path, default=render.RESULTS)
    command.set_defaults(action=run)

    command = commands.add_parser("render", help="remake the tables and the plot of docs/speed.md")
    command.set_defaults(action=lambda _: render.render())

    cluster = argparse.ArgumentParser(add_help=False, parents=[program])
    cluster.add_argument("--driver", type=Path, default=ROOT / "target/release/whatif-bench")
    cluster.add_argument("--nodes", type=int, default=12, help="each takes a core, and the driver the cores left")
    cluster.add_argument("--calls-a-node", type=int, default=15_000_000)
    cluster.add_argument("--port", type=int, default=15432, help="the first of four ports a node")
    cluster.add_argument("--seconds", type=int, default=300, help="the length of the working day")

    command = commands.add_parser("day", parents=[cluster], help="a working day on a local cluster of one-core nodes")
    command.add_argument("--against", metavar="COMMIT", help="build that commit too, and run the two in turn")
    command.add_argument("--rounds", type=int, nargs="+", default=[1], metavar="SEED")
    command.add_argument("--alone", nargs="+", default=[], metavar="CLASS", help="also time each of these by itself")
    command.set_defaults(action=day.run)

    command = commands.add_parser("merging", parents=[cluster], help="the same, with levels merged up to other sizes")
    command.add_argument("--limits", nargs="+", default=["400k", "4M", "20M"], metavar="TERMS")
    command.set_defaults(action=merging.run)

    command = commands.add_parser("wide", parents=[program], help="one node on padded rows, and on the same unpadded")
    command.add_argument("--calls", type=int, default=3_000_000)
    command.add_argument("--padding-bytes", type=int, default=5000)
    command.set_defaults(action=wide.run)

    command = commands.add_parser("costs", parents=[program], help="fuzz for captures and scenarios that cost too much")
    command.add_argument("--seed", type=int, default=0, help="the first")
    command.add_argument("--cases", type=int, default=100)
    command.add_argument("--rows", type=int, default=2_000_000, help="of the largest table")
    command.add_argument("--jobs", type=int, default=1, help="cases side by side; each takes a core")
    # Gains a small script. Off, since it runs a case many times. Turn it on for one seed that has a finding. The gain
    # was not measured. journal/factorised.md has runs of this command.
    command.add_argument("--shrink", action="store_true", help="make each finding as simple as it can be")
    # Gains every case's figures. Off, so that findings stand out. Turn it on to record a distribution, as
    # journal/factorised.md does. There is no gain to measure.
    command.add_argument("--verbose", action="store_true", help="print every case")
    command.add_argument("--findings", type=Path, default=ROOT / "target/findings/costs")
    command.set_defaults(action=costs.run)

    command = commands.add_parser("plain", parents=[program], help="TPC-H's plain queries at scale 1, against DuckDB")
    command.add_argument("--cores", type=int, default=1)
    command.add_argument("--tpcds", type=Path, metavar="FOLDER", help="TPC-DS instead: see python -m tpcds.benchmark")
    command.set_defaults(action=plain.run)

    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()

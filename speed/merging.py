"""Larkspur's captures on a local cluster, with levels merged up to each of several sizes. See journal/levels.md."""

import random
import re

import psycopg

from .day import ALL, ALONE_S, Driver, cpu_ms, reserve_cores, summary
from .suites import larkspur
from .systems import Cluster, heap_mib, timed_ms

#: A scenario for each of the middle-sized levels.
MIDDLE = ["revenue.everything", "revenue_fine.move_listed_customers", "invoices.bigger_bundles"]


def run(args):
    with Cluster(args.binary, reserve_cores(args.nodes), args.port) as cluster:
        driver = Driver(cluster, args, seed=1)
        driver.run("setup", "--only", "invoices")
        for limit in args.limits:
            print(f"== merged up to {limit} terms, {args.nodes} nodes")
            for line in measure(cluster, driver, limit, args.seconds):
                print(line, flush=True)


def measure(cluster, driver, limit, seconds):
    rows = dict(cluster.run("SELECT name, rows FROM whatif.tables").fetchall())
    for capture in larkspur().captures:
        cluster.run(f"DROP CAPTURE IF EXISTS {capture.name}")
        cluster.run(f"SET merge_limit_terms = '{limit}'")
        try:
            with heap_mib(cluster.pids) as heaps:
                took_ms = timed_ms(lambda: cluster.run(capture.create()))
            yield f"{capture.name} {took_ms / 1e3:.1f} s, largest heap {max(heaps):.0f} MiB"
        except psycopg.Error as error:
            yield f"{capture.name} failed, and is made as by default: {error.diag.message_primary}"
            cluster.run("RESET merge_limit_terms")
            cluster.run(capture.create())
        for scenario in (s for s in capture.scenarios if f"{capture.name}.{s.name}" in MIDDLE):
            what_if = capture.what_if(scenario.draw(random.Random(0), rows))
            route = "\n".join(line for (line,) in cluster.run(f"EXPLAIN {what_if}"))
            terms, nodes = (re.search(pattern, route)[0] for pattern in (r"\d+ terms", r"from \d+ nodes?"))
            report = driver.flat_out(1, ALONE_S, "--only", f"{capture.name}.{scenario.name}")
            yield f"  {scenario.name}: {terms} {nodes}, p50 {ALL.search(report)[2]} ms, {cpu_ms(report):.0f} CPU-ms"
    scenarios = ["--only", "everyday,others,every_term"]
    report = driver.load(seconds, "--gap-ms", 2000, "--no-capturing", "--checks", 1, *scenarios)
    yield f"five times the working day: {summary(report)}"

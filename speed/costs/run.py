"""Runs seeds side by side, shrinks what they find, and sums up."""

import multiprocessing
import os
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from .case import draw
from .measure import measure, what_if
from .schema import Schema

# This many seeds in a row share one schema, and its files.
SEEDS_A_SCHEMA = 4
SHRINK_TRIES_MAX = 20


def shrunk(case, costs, measured):
    """A simpler case with the same first finding, and its costs."""
    kind = next(iter(costs.findings))
    candidates = list(case.simpler())
    for _ in range(SHRINK_TRIES_MAX):
        if not candidates:
            break
        candidate = candidates.pop(0)
        if kind in (own := measured(candidate)).findings:
            case, costs, candidates = candidate, own, list(candidate.simpler())
    return case, costs


def script(schema, case, costs):
    findings = [f"-- {kind}: {what}" for kind, what in costs.findings.items()]
    tables = [schema.tables[name] for name in ["facts", *(name for name, _ in case.joins)]]
    made = [f"{table.create()};\n-- In DuckDB: {table.select()}" for table in tables]
    asked = [f"{what_if([text for _, text in scenario])};" for scenario in case.scenarios]
    return "\n".join([*findings, *made, f"{case.create(schema)};", *asked, ""])


def run_seeds(args, seeds, free_cores):
    core = free_cores.get()
    try:
        return run_on(core, args, seeds)
    finally:
        free_cores.put(core)


def run_on(core, args, seeds):
    """The seeds share a schema."""
    schema = Schema(seeds[0] // SEEDS_A_SCHEMA, args.rows)
    results = []
    with tempfile.TemporaryDirectory(prefix="whatif-costs-") as folder:
        schema.write(folder)

        def measured(case):
            return measure(args.binary, folder, core, schema, case)

        for seed in seeds:
            case = draw(seed, schema)
            costs = measured(case)
            results.append(costs)
            if args.verbose or costs.findings:
                print(f"seed {seed}: {outline(case, costs)}", flush=True)
            if costs.findings:
                found = shrunk(case, costs, measured) if args.shrink else (case, costs)
                args.findings.mkdir(parents=True, exist_ok=True)
                (args.findings / f"{seed}.sql").write_text(script(schema, *found))
    return results


def outline(case, costs):
    gains = ", ".join(f"{rerun_ms / took_ms:.1f}" for took_ms, rerun_ms in costs.scenarios)
    ratios = (
        f"{costs.capture_ms / costs.plain_ms:.1f}x time, {costs.capture_mib / costs.plain_mib:.1f}x memory"
        if costs.capture_ms
        else ""
    )
    return f"{case.shape}, {ratios}, gains {gains}; {'; '.join(costs.findings)}"


def percentiles(values, shares):
    values = sorted(values) or [float("nan")]
    return ", ".join(f"{name} {values[min(len(values) - 1, int(share * len(values)))]:.1f}" for name, share in shares)


def summary(results):
    captured = [costs for costs in results if costs.capture_ms]
    high = [("median", 0.5), ("9 in 10", 0.9), ("99 in 100", 0.99), ("worst", 1)]
    low = [("median", 0.5), ("9 in 10", 0.1), ("99 in 100", 0.01), ("worst", 0)]
    gains = [rerun_ms / took_ms for costs in captured for took_ms, rerun_ms in costs.scenarios]
    found = Counter(kind for costs in results for kind in costs.findings)
    yield f"capture over query, time: {percentiles((c.capture_ms / c.plain_ms for c in captured), high)}"
    yield f"capture over query, memory: {percentiles((c.capture_mib / c.plain_mib for c in captured), high)}"
    yield f"rerun over scenario: {percentiles(gains, low)}"
    yield f"query's ms: {percentiles((c.plain_ms for c in captured), high)}"
    yield f"capture's ms: {percentiles((c.capture_ms for c in captured), high)}"
    yield f"scenario's ms: {percentiles((took_ms for c in captured for took_ms, _ in c.scenarios), high)}"
    yield f"{len(results)} cases, {len(gains)} scenarios ({sum(c.checked for c in results)} checked), {found.total()} findings: {dict(found)}"


def run(args):
    seeds = range(args.seed, args.seed + args.cases)
    schemas = sorted({seed // SEEDS_A_SCHEMA for seed in seeds})
    context = multiprocessing.get_context("spawn")
    with context.Manager() as shared, ProcessPoolExecutor(args.jobs, context) as pool:
        free_cores = shared.Queue()
        for core in sorted(os.sched_getaffinity(0))[-args.jobs :]:
            free_cores.put(core)
        groups = [[seed for seed in seeds if seed // SEEDS_A_SCHEMA == schema] for schema in schemas]
        jobs = [pool.submit(run_seeds, args, group, free_cores) for group in groups]
        results = [costs for job in jobs for costs in job.result()]
    print("\n".join(summary(results)))
    sys.exit(any(costs.findings for costs in results))

"""One capture on one core: its cost, and each of its scenarios against the rivals."""

import os
import random
import re
import statistics

import numpy

from .check import changed, rerun, same
from .suites import all_suites, load
from .systems import Node, open_duckdb, timed_ms

REPEATS = 5


def on_free_cores(free, suite_name, capture, folder, binary):
    """Measures in a worker process, on a pair of cores that it borrows from the queue."""
    cores = free.get()
    try:
        return measure(all_suites()[suite_name], capture, folder, binary, cores)
    finally:
        free.put(cores)


def measure(suite, capture, folder, binary, cores):
    """Returns a row for the capture and one for each scenario. The node has one core, and we and DuckDB the other."""
    node_core, own_core = cores
    os.sched_setaffinity(0, {own_core})
    rng = random.Random()
    with Node(binary, folder, node_core) as node, open_duckdb(threads=1) as duck:
        rows = load(suite, capture, folder, node, duck)
        plain_ms, plain_mib = node.cost(capture.fill(capture.query))
        capture_ms, capture_mib = node.cost(capture.create())
        stored_terms, stored_bytes = node.size(capture)

        scenarios = []
        for scenario in capture.scenarios:
            ours_ms, theirs_ms = [], []
            # In turn, so that whatif is as cold as an analyst finds it. DuckDB is not charged for changing the data.
            for _ in range(REPEATS):
                statements = scenario.draw(rng, rows)
                what_if, query = capture.what_if(statements), capture.fill(capture.query, statements)
                ours_ms.append(timed_ms(lambda: node.run(what_if)))
                theirs_ms.append(timed_ms(lambda: duck.execute(query).fetchall()))
            expected = rerun(duck, capture, statements)
            summary = suite.summary(capture, scenario)
            terms, _ = node.route(what_if)
            scenarios.append({
                "capture": capture.name,
                "scenario": scenario.name,
                "whatif_ms": statistics.median(ours_ms),
                "duckdb_ms": statistics.median(theirs_ms),
                "summary_ms": summary and summary_ms(duck, capture, summary, statements, expected),
                "read_ms": read_ms(terms * stored_bytes // max(stored_terms, 1)),
                "terms": terms,
                "right": same(node.run(what_if).fetchall(), expected),
            })
    cost = {"plain_ms": plain_ms, "capture_ms": capture_ms, "plain_mib": plain_mib, "capture_mib": capture_mib}
    return {"capture": capture.name, **cost, "bytes": stored_bytes}, scenarios


def summary_ms(duck, capture, summary, statements, expected):
    """The summary table stands in for the tables that it sums up. Making and changing it are free."""
    duck.execute(f"CREATE TABLE IF NOT EXISTS {summary['name']} AS {summary['rows']}")
    query = capture.fill(summary["query"], statements)
    with changed(duck, [re.sub(r"\b(calls|customers)\b", summary["name"], statement) for statement in statements]):
        # A fresh copy, so that the scan pays nothing for undoing the changes later.
        duck.execute(f"CREATE TABLE summary AS FROM {summary['name']}")
        assert same(duck.execute(query).fetchall(), expected), f"{summary['name']} does not serve {statements}"
        return statistics.median(timed_ms(lambda: duck.execute(query).fetchall()) for _ in range(REPEATS))


def read_ms(size_bytes):
    """The time to OR together that many bytes in memory."""
    words = numpy.ones(size_bytes // 8 + 1, dtype=numpy.uint64)
    return statistics.median(timed_ms(lambda: numpy.bitwise_or.reduce(words)) for _ in range(REPEATS))

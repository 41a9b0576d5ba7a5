"""Runs Larkspur's scenarios both ways at the trade-offs that settings control. journal/levels.md has the outcome."""

import random
import statistics
import time

from .suites import load
from .systems import timed_ms

REPEATS = 9
#: Lets the nodes fall idle between scenarios.
PAUSE_S = 0.02
NEVER = 10**12

#: `merge_limit_terms` at capture. None is the default.
MERGE_LIMITS = {"default": None, "sharded": 0, "merged": 4_000_000}

#: Added to a scenario, these change little but touch every table, so that only the finest level can serve it.
EVERY_CLASS = {
    "revenue": [
        "UPDATE plans SET rate = rate * 2 WHERE plan_id = 200",
        "UPDATE customers SET plan_id = 1 WHERE plan_id = 200",
        "UPDATE calls SET discount = 0.5 WHERE seconds = 120",
    ],
    "revenue_fine": [
        "UPDATE customers SET plan_id = 1 WHERE plan_id = 200",
        "UPDATE calls SET discount = 0.5 WHERE seconds = 120",
    ],
}


def compare(suite, capture, folder, service):
    """Yields a row for each capture made, and for each scenario asked of it."""
    rows = load(suite, capture, folder, service)

    def choose(setting, value):
        service.run(f"RESET {setting}" if value is None else f"SET {setting} = {value}")

    def ask(variant, more=()):
        for scenario in capture.scenarios:
            rng, times_ms = random.Random(scenario.name), []
            for _ in range(REPEATS):
                what_if = capture.what_if([*scenario.draw(rng, rows), *more])
                time.sleep(PAUSE_S)
                times_ms.append(timed_ms(lambda: service.run(what_if)))
            yield capture.name, scenario.name, variant, statistics.median(times_ms), *service.route(what_if)

    for variant, merge_limit_terms in MERGE_LIMITS.items():
        choose("merge_limit_terms", merge_limit_terms)
        took_ms = timed_ms(lambda: service.run(capture.create()))
        terms, size_bytes = service.size(capture)
        yield capture.name, "(capture)", variant, took_ms, terms, f"{size_bytes} bytes"
        yield from ask(variant)
        if merge_limit_terms is None:
            choose("long_scan_terms", NEVER)
            yield from ask("direct")
            if capture.name in EVERY_CLASS:
                yield from ask("finest", EVERY_CLASS[capture.name])
            choose("long_scan_terms", None)
        service.run(f"DROP CAPTURE {capture.name}")

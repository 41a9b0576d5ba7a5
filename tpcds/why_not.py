"""Asks each query why it lacks a row, and holds every explanation to PostgreSQL."""

import json
import time

from . import benchmark
from .reference import outcome


def question(expected, names):
    """A condition on the leading columns of a row that only some scenario gives; or else, of a row that is there."""
    baseline = expected["baseline"].get("rows", [])
    rows = [row for answer in expected.values() for row in answer.get("rows", [])]
    for width in range(1, len(names) + 1):
        present = [row[:width] for row in baseline]
        if missing := next((row[:width] for row in rows if row[:width] not in present), None):
            break
    else:
        missing = baseline[0] if baseline else [None]
    literal = lambda value: "IS NULL" if value is None else "= '" + value.replace("'", "''") + "'"
    return " AND ".join(f"{name} {literal(value)}" for name, value in zip(names, missing))


def check(connection, reference, query, expected):
    """Prints a line with the times and the verdict. Gives the names of the statements that hold of the query."""
    names = [f"c{place}" for place in range(len(expected["baseline"]["names"]))]
    has_own_names = len(set(expected["baseline"]["names"])) == len(names)
    text = query.text if has_own_names else f"SELECT * FROM ({query.text}) q ({', '.join(names)})"
    names = [f'"{name}"' for name in expected["baseline"]["names"]] if has_own_names else names
    condition, line = question(expected, names), [f"{query.name:<4}"]

    def step(name, sql):
        started = time.perf_counter()
        answer = outcome(connection, sql)
        line.append(f"{name} {(time.perf_counter() - started) * 1e3:.0f} ms {answer.get('message', '')[:100]!s}".strip())
        return answer

    holds = []
    if "error" not in step("capture", f"CREATE OR REPLACE CAPTURE {query.name} AS {text} ALLOW (WHY NOT)"):
        rows = step("question", f"WHY NOT {query.name} WHERE {condition}").get("rows", [])
        connection.execute(f"DROP CAPTURE {query.name}")
        line.extend(f"{verdict} by {len(json.loads(operators))}" for verdict, operators, *_ in rows[:4])
        reruns = [f"SELECT 1 FROM ({relaxed}) q WHERE {condition} LIMIT 1" for _, _, relaxed, *_ in rows if relaxed]
        is_wrong = any(reference.answer(benchmark.Query(query.name, sql)).get("rows") == [] for sql in reruns)
        is_whole = bool(rows) and "further explanations" not in rows[-1][-1]
        line.extend(["WRONG"] * is_wrong + ["cut short"] * (bool(rows) and not is_whole))
        holds = ["are captured"] + ["are answered"] * bool(rows) + ["in full"] * is_whole + ["are wrong"] * is_wrong
    print("  ".join(line), flush=True)
    return holds

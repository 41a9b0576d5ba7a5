"""Asks each query why it lacks a row, and holds every explanation to PostgreSQL."""

import json
import time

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

    if "error" in step("capture", f"CREATE OR REPLACE CAPTURE {query.name} AS {text} ALLOW (WHY NOT)"):
        holds = ["fail"]
    else:
        rows = step("question", f"WHY NOT {query.name} WHERE {condition}").get("rows", [])
        connection.execute(f"DROP CAPTURE {query.name}")
        line.extend(f"{verdict} by {len(json.loads(operators))}" for verdict, operators, *_ in rows[:4])
        holds = judged(rows, reference, text, condition) if rows else ["fail"]
    print("  ".join([*line, *holds]), flush=True)
    return holds


def judged(rows, reference, text, condition):
    """Each explanation must hold on a rerun. Of `no_source`, all that is checked is that the row is missing."""
    has_row = lambda sql: reference.has_row(f"SELECT 1 FROM ({sql}) q WHERE {condition} LIMIT 1")
    reruns = [has_row(relaxed) for _, _, relaxed, *_ in rows if relaxed]
    if False in reruns or (not reruns and has_row(text)):
        return ["are wrong"]
    is_cut_short = "further explanations" in rows[-1][-1]
    return ["are answered"] + ["are cut short"] * is_cut_short + ["are not all rerun"] * (None in reruns)

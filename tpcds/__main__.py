"""Runs TPC-DS's 99 queries plainly, captures them, and asks scenarios. Every answer must be PostgreSQL's."""

import argparse
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from . import benchmark, why_not
from .reference import Reference, load, outcome

RERUN_THREADS = 4
STATEMENT_TIMEOUT_S = 30


def scenarios(changes):
    """The baseline, each change, and all of them together."""
    together = [("together", changes)] if len(changes) > 1 else []
    return [("baseline", []), *((change.name, [change]) for change in changes), *together]


def difference(ours, theirs):
    """What is wrong with an outcome, if anything."""
    if "error" in ours or "error" in theirs:
        return None if ours.get("error") == theirs.get("error") else ours.get("message", "no error")
    if ours["names"] != theirs["names"]:
        return f"the columns are {ours['names']}, not {theirs['names']}"
    if len(ours["rows"]) != len(theirs["rows"]):
        return f"there are {len(ours['rows'])} rows, not {len(theirs['rows'])}"
    return next((f"{our} is not {their}" for our, their in zip(ours["rows"], theirs["rows"]) if our != their), None)


def check(connection, query, changes, expected):
    """Prints a line with each step's time. Gives the names of the statements that hold of the query."""
    line, problems = [f"{query.name:<4}{len(expected['baseline'].get('rows', [])):>6} rows"], []

    def step(name, sql, right):
        started = time.perf_counter()
        problem = difference(outcome(connection, sql), right)
        line.append(f"{name} {(time.perf_counter() - started) * 1e3:.0f} ms")
        problems.extend([f"    {name}: {problem}"] if problem else [])
        return not problem

    step("plain", query.text, expected["baseline"])
    width = len(expected["baseline"].get("names", []))
    # Some of the queries have two columns of one name, which a capture cannot.
    columns = ", ".join(f"c{place}" for place in range(width))
    is_renamed = len(set(expected["baseline"].get("names", []))) < width
    text = f"SELECT * FROM ({query.text}) q ({columns})" if is_renamed else query.text
    allow = "; ".join(change.allow for change in changes)
    if step("capture", f"CREATE OR REPLACE CAPTURE {query.name} AS {text} ALLOW ({allow})", {"names": [], "rows": []}):
        for name, applied in scenarios(changes):
            statements = "; ".join(change.statement for change in applied)
            right = {**expected[name], "names": columns.split(", ")} if is_renamed else expected[name]
            step(name, f"WHAT IF ({statements}) SELECT * FROM {query.name}", right)
        connection.execute(f"DROP CAPTURE {query.name}")
    print("\n".join(["  ".join(line), *problems]), flush=True)
    holds = {
        "are right": not problems,
        "are wrong": bool(problems),
        "have rows": bool(expected["baseline"].get("rows")),
        "are changed by a scenario": any(answer != expected["baseline"] for answer in expected.values()),
    }
    return [what for what, is_so in holds.items() if is_so]


def main():
    parser = argparse.ArgumentParser(prog="tpcds", description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a running node. The tables are loaded unless it has them.")
    parser.add_argument("--scale", type=float, default=0.2)
    parser.add_argument("--only", type=lambda names: names.split(","), help="such as q1,q67")
    # Checks explanations against PostgreSQL: of 59 queries 48 were answered, and none was contradicted. Off, since it
    # replaces the scenarios. Turn it on after a change to the search. See journal/why-not.md.
    parser.add_argument("--why-not", action="store_true", help="ask why rows are missing, in place of the scenarios")
    parser.add_argument("--cache", type=Path, default=Path("target/tpcds"), help="for the data and the right answers")
    options = parser.parse_args()

    folder = options.cache.resolve() / f"{options.scale:g}"
    tables, queries = benchmark.generate(folder, options.scale)
    queries = [query for query in queries if not options.only or query.name in options.only]
    connection = psycopg.connect(f"postgresql://whatif@{options.address}/whatif", autocommit=True, prepare_threshold=None)
    for table in tables:
        if "error" in outcome(connection, f"SELECT 1 FROM {table.name} LIMIT 0"):
            connection.execute(f"CREATE TABLE {table.definition()} DISTRIBUTED {table.placement()}")
            load(connection, table)

    connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_S}s'")
    counts = Counter()
    with Reference(tables, folder) as reference, ThreadPoolExecutor(RERUN_THREADS) as pool:

        def answers(query):
            return {name: reference.answer(query, applied) for name, applied in scenarios(query.changes(tables))}

        for query, expected in zip(queries, pool.map(answers, queries)):
            if options.why_not:
                counts.update(why_not.check(connection, reference, query, expected))
            else:
                counts.update(check(connection, query, query.changes(tables), expected))
    print(f"Of {len(queries)} queries, {', '.join(f'{count} {what}' for what, count in counts.items())}.")
    return counts["are wrong"] + counts["fail"] > 0


sys.exit(main())

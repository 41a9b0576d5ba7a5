"""Holds a cluster's answers to DuckDB, which shares no code with whatif, run over the files that were loaded.

Each machine answers some scenarios for its own calls. Their measures are sums, so the machines' answers add up to the
whole. DuckDB's sums and products of decimals are exact. Its quotients are not, so no query that has one is checked here.
"""

import json
import random
from collections import defaultdict
from decimal import Decimal, getcontext

from speed.workload import Capture, edits, read_toml

getcontext().prec = 60
FILE = "opinion.json"
KEY_COLUMNS = 2
# The scenarios name no row beyond these, so that they are the same at any size.
SMALLEST_TABLES = {"calls": 1_000_000, "customers": 50_000}
# A merged level, several classes together, every term, a range join, and a join off the key.
CHECKED = [
    "revenue.cut_prices",
    "revenue.everything",
    "revenue_fine.touch_every_term",
    "time_of_day.earlier_evenings",
    "who_calls_whom.move_half_the_customers",
]


def scenarios(seed):
    """Each with its name and its capture."""
    workloads = [read_toml(path) for path in ("crates/larkspur/workload.toml", "scale/tariffs.toml")]
    rng = random.Random(seed)
    for capture in (Capture.parse(spec) for workload in workloads for spec in workload["capture"]):
        for scenario in capture.scenarios:
            if (name := f"{capture.name}.{scenario.name}") in CHECKED:
                yield name, capture, scenario.draw(rng, SMALLEST_TABLES)


def form(folder, seed):
    """Writes the answers for the calls in this folder."""
    import duckdb

    database = duckdb.connect(config={"temp_directory": str(folder / "spill")})
    for table in ("plans", "customers", "calls", "periods"):
        database.execute(f"CREATE TABLE {table} AS FROM read_parquet('{folder / table}/**/*.parquet')")
    answers = {}
    for name, capture, statements in scenarios(seed):
        database.begin()
        for statement in edits(statements):
            database.execute(statement)
        rows = database.execute(capture.fill(capture.query, statements)).fetchall()
        answers[name] = [[str(value) for value in row] for row in rows]
        database.rollback()
    (folder / FILE).write_text(json.dumps(answers))


def judge(opinions, seed, captures, ask):
    """A line for each scenario of these captures. `ask` gives the cluster's rows for a statement."""
    for name, capture, statements in scenarios(seed):
        if capture.name in captures:
            rows, expected = ask(capture.what_if(statements)), added(row for own in opinions for row in own[name])
            is_right = len(rows) == len(expected) and added(rows) == expected
            yield f"{name}: {len(rows)} rows, {'right' if is_right else 'WRONG'} by DuckDB on {len(opinions)} machines"


def added(rows):
    cells = defaultdict(lambda: defaultdict(Decimal))
    for row in rows:
        for place, value in enumerate(row[KEY_COLUMNS:]):
            cells[tuple(row[:KEY_COLUMNS])][place] += Decimal(value)
    return cells

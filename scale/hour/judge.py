"""Holds quotes to DuckDB, which gets some customers' rows before the hour and then makes each batch's changes itself.

A quote must equal DuckDB's after some batch: none before the last that the capture had shown, and none not yet due.
"""

import json
from decimal import Decimal
from pathlib import Path
from random import Random
from tempfile import NamedTemporaryFile

import duckdb
import psycopg

from speed.workload import read_toml

from .business import BILLS_QUERY, move
from .feed import Batch, Versions
from .traffic import JUDGED_CUSTOMERS

JUDGED_MAX = 200
TABLES = ["plans", "customers", "calls"]


def judged_rows(connection: psycopg.Connection) -> dict[str, bytes]:
    """Each table's, as CSV."""
    rows = {}
    for table in TABLES:
        condition = "true" if table == "plans" else f"customer_id < {JUDGED_CUSTOMERS}"
        with connection.cursor().copy(f"COPY (SELECT * FROM {table} WHERE {condition}) TO STDOUT (FORMAT csv)") as copy:
            rows[table] = b"".join(copy)
    return rows


def judge(rows: dict[str, bytes], planned: list[Batch], out: Path, rng: Random) -> tuple[int, list[str]]:
    """How many quotes were judged, and those that were wrong. The slowest half are among them."""
    versions = Versions(out, "bills", planned)
    answers = sorted(map(json.loads, (out / "quotes.answers").read_text().splitlines()), key=lambda it: it[0] - it[1])
    slowest, others = answers[:JUDGED_MAX // 2], answers[JUDGED_MAX // 2:]
    unproven = slowest + rng.sample(others, min(len(others), JUDGED_MAX // 2))
    count = len(unproven)

    database = duckdb.connect()
    for table in read_toml("scale/tariffs.toml")["table"]:
        if table["name"] in TABLES:
            database.execute(f"CREATE TABLE {table['name']} ({table['columns']})")
            load(database, table["name"], rows[table["name"]])

    def holds(applied: int, sent: float, answered: float, customer: int, plan: int, bills: list[list[str]]) -> bool:
        if applied not in versions.between(sent, answered):
            return False
        database.begin().execute(move(customer, plan))
        query = f"SELECT month::text, bill FROM ({BILLS_QUERY}) WHERE customer_id = {customer}"
        right = database.execute(query).fetchall()
        database.rollback()
        return sorted(right) == sorted((month, Decimal(bill)) for month, bill in bills)

    for applied, batch in enumerate([None, *planned]):
        if batch:
            lines = [",".join(map(str, call)) for call in batch.calls if call[1] < JUDGED_CUSTOMERS]
            load(database, "calls", "\n".join(lines).encode())
            database.execute("; ".join(batch.statements))
        unproven = [answer for answer in unproven if not holds(applied, *answer)]
    return count, [json.dumps(answer) for answer in unproven]


def load(database: duckdb.DuckDBPyConnection, table: str, rows: bytes) -> None:
    with NamedTemporaryFile(buffering=0) as file:
        file.write(rows)
        database.execute(f"COPY {table} FROM '{file.name}' (FORMAT csv, HEADER false)")

"""Holds an answer of each kind of scenario, as it was given during the hour, to a rerun at that answer's version.

The tables are generated anew in a schema of their own, and take the same batches one by one. There the query itself is run under the scenario.
So the rerun shares no stored row, term, level or circuit with the answer, but it is the same program's.
"""

import json
import re
import time
from dataclasses import dataclass
from datetime import date
from pathlib import Path

import psycopg

from speed.workload import Capture, edits

from .business import FOLLOWING, Business
from .feed import Batch, Versions, marker_of
from .traffic import Rows, as_texts

SCHEMA = "rerun"
DATE = re.compile(r"\d{4}-\d\d-\d\d")


@dataclass
class Answer:
    name: str
    capture: str
    statements: list[str]
    sent: float
    answered: float
    rows: Rows

    def versions(self, out: Path, planned: list[Batch]) -> range:
        """After how many batches it may have been right. Where a batch's marker is among its rows, that tells."""
        if self.capture not in FOLLOWING:
            return range(1)
        own, earlier = Versions(out, self.capture, planned).between(self.sent, self.answered), planned[0].number
        allowed = range(earlier + own.start, earlier + own.stop)
        days = [date.fromisoformat(cell) for row in self.rows for cell in row if DATE.fullmatch(cell)]
        marked = max(map(marker_of, days), default=-1) + 1
        return range(marked, marked + 1) if marked and marked in allowed else allowed


def slowest_of_each_kind(out: Path) -> list[Answer]:
    answers = [Answer(*json.loads(line)) for path in out.glob("*.samples") for line in path.read_text().splitlines()]
    return list({it.name: it for it in sorted(answers, key=lambda it: it.answered - it.sent)}.values())


def take(connection: psycopg.Connection, batch: Batch) -> None:
    with connection.cursor().copy("COPY calls FROM STDIN") as copy:
        for call in batch.calls:
            copy.write_row(call)
    for statement in batch.statements:
        connection.execute(statement)


def rows_of_query(connection: psycopg.Connection, capture: Capture, statements: list[str]) -> Rows:
    changes = f"WHAT IF ({'; '.join(edits(statements))})" if edits(statements) else ""
    return as_texts(connection.execute(f"{changes} {capture.fill(capture.query, statements)}").fetchall())


def rerun(business: Business, connection: psycopg.Connection, runs: dict[Path, list[Batch]]) -> bool:
    """Whether all were shown to be right. `runs` has each one's folder and batches."""
    planned = [batch for batches in runs.values() for batch in batches]
    if [batch.number for batch in planned] != list(range(len(planned))):
        raise SystemExit("Name every earlier run since `setup` with `--after`.")
    for statement in [f"CREATE SCHEMA {SCHEMA}", f"SET search_path = {SCHEMA}", *dict(business.tables()).values()]:
        connection.execute(statement)
    captures = {it.name: it for it in business.captures}
    unproven = {f"{out.name}/{it.name}": (it, it.versions(out, batches)) for out, batches in runs.items() for it in slowest_of_each_kind(out)}
    count = len(unproven)
    for applied in range(max(versions.stop for _, versions in unproven.values())):
        if applied:
            take(connection, planned[applied - 1])
        for name, answer in [(name, answer) for name, (answer, versions) in unproven.items() if applied in versions]:
            began = time.monotonic()
            try:
                right = rows_of_query(connection, captures[answer.capture], answer.statements)
                outcome = "equal" if right == answer.rows else "DIFFERENT"
            except psycopg.Error as error:
                outcome = f"not rerun: {error.sqlstate}"
            print(f"{name:52} after {applied:2} batches, {len(answer.rows):5} rows: {outcome} "
                  f"({time.monotonic() - began:.1f} s)", flush=True)
            if outcome == "equal":
                del unproven[name]
    print(f"{count} kinds of scenario were held to a rerun, and {len(unproven)} were not shown to be right.", *unproven)
    return not unproven

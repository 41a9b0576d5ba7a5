"""New calls, corrections and changes of plan, a batch at a time, and how soon the captures show them.

Each batch has a marker: a call of customer 0 in a month of its own, far in the future. So a capture's last month tells
which batch it has reached.
"""

import asyncio
import csv
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import date, datetime, timedelta
from pathlib import Path
from random import Random
from typing import Any, TextIO

import psycopg

from .business import FOLLOWING, PLANS, Business
from .clients import Client, Connection, Nodes
from .traffic import note_wait, waits_file

BATCH_EVERY_S = 15
LATE_SHARE = 0.01
CORRECTED_SHARE = 0.001
MOVES_A_BATCH = 20
LOOK_EVERY_S = 2
#: A batch that is not written or shown so long after the last was due is a miss.
CLOSING_S = 90
FIRST_MARKED_YEAR = 2030
TODAY = datetime(2026, 12, 31)
KINDS = ["local", "national", "international", "roaming"]
LAST_MARKER = "SELECT max(started_at)::date FROM calls WHERE customer_id = 0"


def marker_of(month: date) -> int:
    """The number of the batch that is marked so, or -1."""
    return max(-1, (month.year - FIRST_MARKED_YEAR) * 12 + month.month - 1)


@dataclass
class Batch:
    number: int
    due: float
    calls: list[tuple[Any, ...]]
    statements: list[str]

    async def write(self, connection: Connection) -> None:
        """Does nothing if an earlier attempt has been committed after all."""
        async with connection.transaction():
            if marker_of((await (await connection.execute(LAST_MARKER)).fetchall())[0][0]) >= self.number:
                return
            async with connection.cursor().copy("COPY calls FROM STDIN") as copy:
                for call in self.calls:
                    await copy.write_row(call)
            for statement in self.statements:
                await connection.execute(statement)


class Versions:
    """When a capture was seen to show each batch."""

    def __init__(self, out: Path, capture: str, planned: list[Batch]) -> None:
        with (out / "freshness.csv").open() as file:
            looks = [look for look in csv.DictReader(file) if look["class"] == f"{capture}.shown" and not look["miss"]]
        self._shown_at = [float(look["due_unix_s"]) + float(look["wait_ms"]) / 1e3 for look in looks]
        self._dues = [batch.due for batch in planned]

    def between(self, sent: float, answered: float) -> range:
        """How many batches an answer may reflect: all that had been shown, and none that was not yet due."""
        return range(sum(at < sent for at in self._shown_at), sum(due < answered for due in self._dues) + 1)


def batches(business: Business, rng: Random, first: int, dues: list[float], calls_a_minute: int) -> list[Batch]:
    made: list[Batch] = []
    for number, due in enumerate(dues, first):
        first_id = business.sizes["calls"] + (number << 32)
        marked = datetime(FIRST_MARKED_YEAR + number // 12, number % 12 + 1, 1)
        calls = [(first_id, 0, marked, 60, "local", 0, True, 0)]
        for call in range(1, calls_a_minute * BATCH_EVERY_S // 60):
            days_late = rng.randint(1, 60) * (rng.random() < LATE_SHARE)
            started_at = TODAY + timedelta(-days_late, number * BATCH_EVERY_S + rng.randrange(BATCH_EVERY_S))
            caller, called, seconds = business.customer(rng), business.customer(rng), 1 + int(rng.expovariate(1 / 200))
            calls.append((first_id + call, caller, started_at, seconds, rng.choice(KINDS), 0, True, called))
        moved = ", ".join(str(business.customer(rng)) for _ in range(MOVES_A_BATCH))
        statements = [f"UPDATE customers SET plan_id = {rng.randint(1, PLANS)} WHERE customer_id IN ({moved})"]
        earlier = rng.choice(made).calls[1:] if made else []
        if wrong := rng.sample(earlier, round(len(earlier) * CORRECTED_SHARE)):
            ids = ", ".join(str(call[0]) for call in wrong)
            statements.append(f"UPDATE calls SET seconds = seconds + {rng.randint(1, 99)} WHERE call_id IN ({ids})")
        made.append(Batch(number, due, calls, statements))
    return made


async def feed(nodes: Nodes, planned: list[Batch], out: Path) -> None:
    with waits_file(out.with_suffix(".csv")) as waits, out.with_suffix(".errors").open("w", buffering=1) as errors:
        client, left = Client(nodes), list(planned)
        with suppress(TimeoutError):
            async with asyncio.timeout(planned[-1].due + CLOSING_S - time.time()):
                while left:
                    await asyncio.sleep(left[0].due - time.time())
                    try:
                        await client.do(left[0].write)
                        note_wait(waits, left.pop(0).due, "feed.batch", "writes", "", client)
                    except psycopg.Error as error:
                        print(f"{time.time():.3f} {error.sqlstate} {error.diag.message_primary}", file=errors)
                        await asyncio.sleep(LOOK_EVERY_S)
        for batch in left:
            note_wait(waits, batch.due, "feed.batch", "writes", "timeout", client)


async def watch(nodes: Nodes, planned: list[Batch], out: Path) -> None:
    with waits_file(out.with_suffix(".csv")) as waits:
        await asyncio.gather(*(watch_capture(Client(nodes), name, list(planned), waits) for name in FOLLOWING))


async def watch_capture(client: Client, capture: str, left: list[Batch], waits: TextIO) -> None:
    sql = f"SELECT max(month) FROM {capture}" + " WHERE customer_id = 0" * (capture == "bills")
    with suppress(TimeoutError):
        async with asyncio.timeout(left[-1].due + CLOSING_S - time.time()):
            while left:
                await asyncio.sleep(max(LOOK_EVERY_S, left[0].due - time.time()))
                with suppress(psycopg.Error):
                    shown = marker_of((await (await client.execute(sql)).fetchall())[0][0])
                    while left and left[0].number <= shown:
                        note_wait(waits, left.pop(0).due, f"{capture}.shown", "freshness", "", client)
    for batch in left:
        note_wait(waits, batch.due, f"{capture}.shown", "freshness", "timeout", client)

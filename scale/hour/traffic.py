"""Requests on a fixed schedule. A wait counts from when the request was due, and is written down at once."""

import asyncio
import json
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path
from random import Random
from typing import Any, TextIO

import psycopg

from .business import Draw, Request, named
from .clients import Client, Nodes

#: A request that is not answered by then is a miss.
REQUEST_TIMEOUT_S = 60
#: The answers about customers below this number are kept, for the judge.
JUDGED_CUSTOMERS = 40
SIGN_INS_AT_ONCE = 16
#: So often an answer of each kind is kept, for the rerun.
SAMPLE_EVERY_S = 15

Rows = list[list[str]]


def as_texts(rows: list[tuple[Any, ...]]) -> Rows:
    return sorted([str(cell) for cell in row] for row in rows)


@contextmanager
def waits_file(path: Path) -> Iterator[TextIO]:
    """In the form that `whatif-bench report` reads."""
    with path.open("w", buffering=1) as file:
        print("due_unix_s,class,group,wait_ms,miss,address,failovers", file=file)
        yield file


def note_wait(file: TextIO, due: float, name: str, group: str, miss: str, client: Client) -> None:
    wait_ms = (time.time() - due) * 1e3
    print(f"{due:.3f},{name},{group},{wait_ms:.3f},{miss},{client.address},{client.failovers}", file=file)


def at_random(rng: Random, a_second: float, seconds: float) -> list[float]:
    def offsets() -> Iterator[float]:
        offset = 0.0
        while a_second:
            offset += rng.expovariate(a_second)
            yield offset

    return list(takewhile(lambda offset: offset < seconds, offsets()))


async def send(nodes: Nodes, draw: Draw, rng: Random, dues: list[float], connections: int, out: Path) -> None:
    """Writes `out` with the suffixes .csv for the waits, .errors, .answers for the judge and .samples for the rerun.

    Its name is the user's.
    """
    sampled_at: dict[str, float] = {}
    lags = [0.0]
    idle = deque(Client(nodes, out.name) for _ in range(connections))
    for first in range(0, connections, SIGN_INS_AT_ONCE):
        await asyncio.gather(*(client.execute("SELECT 1") for client in list(idle)[first:first + SIGN_INS_AT_ONCE]))

    async def ask(due: float, request: Request) -> None:
        client, miss, answer = idle.popleft() if idle else Client(nodes, out.name), "", None
        try:
            answer = await asyncio.wait_for(client.execute(named(request.name, request.sql)), REQUEST_TIMEOUT_S)
        except TimeoutError:
            miss = "timeout"
        except psycopg.Error as error:
            miss = str(error.sqlstate)
            print(f"{due:.3f} {request.name} {miss} {error.diag.message_primary}", file=errors)
        note_wait(waits, due, request.name, request.group, miss, client)
        if answer and request.quote and request.quote[0] < JUDGED_CUSTOMERS:
            print(json.dumps([due, time.time(), *request.quote, await answer.fetchall()], default=str), file=answers)
        if answer and request.scenario and due > sampled_at.get(request.name, 0) + SAMPLE_EVERY_S:
            sampled_at[request.name] = due
            print(json.dumps([request.name, *request.scenario, due, time.time(), as_texts(await answer.fetchall())]), file=samples)
        idle.append(client)

    with (
        waits_file(out.with_suffix(".csv")) as waits,
        out.with_suffix(".errors").open("w", buffering=1) as errors,
        out.with_suffix(".answers").open("w", buffering=1) as answers,
        out.with_suffix(".samples").open("w", buffering=1) as samples,
    ):
        async with asyncio.TaskGroup() as asking:
            for due in sorted(dues):
                request = draw(rng)
                await asyncio.sleep(due - time.time())
                lags.append(time.time() - due)
                asking.create_task(ask(due, request))
    lags.sort()
    print(f"{out.name}: the driver was behind its schedule by {lags[len(lags) * 99 // 100] * 1e3:.1f} ms at the p99, "
          f"and {lags[-1] * 1e3:.0f} at most", flush=True)

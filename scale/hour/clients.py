"""Connections that move to another node when their own dies or freezes.

Silence alone proves nothing, since the statement may be heavy. So a silent node is asked on a new socket whether it is
there at all. One that is not is shunned for a while.
"""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine
from contextlib import closing
from typing import Any, TypeVar

import psycopg

SILENCE_S = 0.4
PROBE_TIMEOUT_S = 0.6
SHUNNED_FOR_S = 15
RETRY_PAUSE_S = 0.1
#: PostgreSQL's request for TLS, which a server answers with one byte.
GREETING = bytes.fromhex("0000000804d2162f")
#: What a node says when it is shutting down.
LEAVING = "57P"

T = TypeVar("T")
Connection = psycopg.AsyncConnection[tuple[Any, ...]]


class Nodes:
    def __init__(self, addresses: list[str]) -> None:
        self.addresses = addresses
        self._probes: dict[str, tuple[float, asyncio.Task[bool]]] = {}
        self._shunned_until: dict[str, float] = {}

    def is_shunned(self, address: str) -> bool:
        return time.monotonic() < self._shunned_until.get(address, 0)

    def pick(self) -> str:
        return random.choice([it for it in self.addresses if not self.is_shunned(it)] or self.addresses)

    async def is_there(self, address: str) -> bool:
        """All who wait for one node share a probe."""
        if address not in self._probes or time.monotonic() > self._probes[address][0] + SILENCE_S:
            self._probes[address] = time.monotonic(), asyncio.create_task(self._probe(address))
        return await asyncio.shield(self._probes[address][1])

    async def _probe(self, address: str) -> bool:
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
                with closing(writer):
                    writer.write(GREETING)
                    await reader.readexactly(1)
        except (OSError, EOFError):
            self._shunned_until[address] = time.monotonic() + SHUNNED_FOR_S
            return False
        return True


class Client:
    def __init__(self, nodes: Nodes, role: str | None = None) -> None:
        self._nodes, self._role, self.address = nodes, role, nodes.pick()
        self._connection: Connection | None = None
        #: How often the latest work had to be begun again.
        self.failovers = 0

    async def execute(self, sql: str) -> psycopg.AsyncCursor[tuple[Any, ...]]:
        return await self.do(lambda connection: connection.execute(sql))

    async def do(self, work: Callable[[Connection], Coroutine[Any, Any, T]]) -> T:
        """Does the work on this client's node, and again on another for as long as nodes fail."""
        self.failovers = 0
        while True:
            if self.failovers or self._nodes.is_shunned(self.address):
                self._hang_up()
                self.address = self._nodes.pick()
            attempt = asyncio.create_task(self._attempt(work))
            try:
                while not (await asyncio.wait([attempt], timeout=SILENCE_S))[0]:
                    probe = asyncio.create_task(self._nodes.is_there(self.address))
                    await asyncio.wait([attempt, probe], return_when=asyncio.FIRST_COMPLETED)
                    if not attempt.done() and not probe.result():
                        break
                else:
                    return attempt.result()
            except psycopg.OperationalError as error:
                if error.sqlstate and not error.sqlstate.startswith(LEAVING):
                    raise
                await asyncio.sleep(RETRY_PAUSE_S * bool(self.failovers))
            finally:
                if attempt.cancel():
                    self._hang_up()
            self.failovers += 1

    async def _attempt(self, work: Callable[[Connection], Coroutine[Any, Any, T]]) -> T:
        if not self._connection:
            url = f"postgresql://whatif@{self.address}/whatif"
            connection = await psycopg.AsyncConnection.connect(url, autocommit=True, prepare_threshold=None)
            if self._role:
                await connection.execute(f"SET ROLE {self._role}")
            self._connection = connection
        return await work(self._connection)

    def _hang_up(self) -> None:
        if self._connection:
            self._connection.pgconn.finish()
        self._connection = None

"""One writer, and readers who ask the instant that it is acknowledged.

An analyst on a node in trouble waits for one answer for many seconds, and so sends nothing just after a write.
Here each acknowledgement sends a new read to each watched node, however many are waiting there already.
"""

import itertools
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from . import workload
from .record import Call, now
from .session import Session

WAITING_READS_MAX = 200
PAUSE_S = 0.3


class Witnesses:
    """The table is replicated and the capture is merged, so a node needs no other to answer the old way."""

    def __init__(self, connect: Callable[[], Session], name: Callable[[str], str], versions: Iterator[int]) -> None:
        self._connect, self._versions, self._writer = connect, versions, connect()
        self.table, self.capture = name("sales"), name("witnessed")
        self._rng = random.Random(self.table)
        self._idle: list[Session] = []
        self._acknowledged, self._last_start = threading.Condition(), 0.0

    def set_up(self, node: int) -> bool:
        calls = [workload.create_table(self.table, workload.SALES, "REPLICATED"), self._load(0), self._replacement()]
        return all(self._writer.send(call, node).ok for call in calls)

    @contextmanager
    def watching(self, writers: list[int], watched: Iterator[list[int]]) -> Iterator[None]:
        """`watched` gives the nodes to ask after each write."""
        ended = threading.Event()
        with ThreadPoolExecutor(WAITING_READS_MAX) as pool:

            def look() -> list[Future[None]]:
                return [pool.submit(self._read, call, node) for node in next(watched) for call in self.reads()]

            def write() -> list[Future[None]]:
                reads = look()
                for call in itertools.takewhile(lambda _: not ended.wait(PAUSE_S), self._writes()):
                    if self._writer.send(call, self._rng.choice(writers)).ok:
                        reads += look()
                        with self._acknowledged:
                            self._last_start = call.start
                            self._acknowledged.notify_all()
                return reads

            writing = pool.submit(write)
            try:
                yield
            finally:
                ended.set()
            for read in writing.result():
                read.result()
        for session in [self._writer, *self._idle]:
            session.close()

    def await_write(self, timeout_s: float) -> bool:
        """Whether a write that is sent from now on is acknowledged in that time."""
        since = now()
        with self._acknowledged:
            return bool(self._acknowledged.wait_for(lambda: self._last_start > since, timeout_s))

    def reads(self) -> list[Call]:
        return [workload.scan(self.table), workload.what_if(self.capture, self.table, self._rng), workload.list_captures()]

    def _read(self, call: Call, node: int) -> None:
        try:
            session = self._idle.pop()
        except IndexError:
            session = self._connect()
        session.send(call, node)
        self._idle.append(session)

    def _writes(self) -> Iterator[Call]:
        for number in itertools.count(1):
            if number < workload.LOADS_PER_TABLE:
                yield self._load(number)
            if number % 3 == 0:
                yield workload.drop_capture(self.capture)
            yield self._replacement()

    def _load(self, number: int) -> Call:
        call: Call = workload.load(self.table, number, workload.sales_rows(number, 4, self._rng), by_insert=True)
        return call

    def _replacement(self) -> Call:
        call: Call = workload.create_capture(self.capture, next(self._versions), self.table, True, self._rng)
        call.facts["settings"] = {}
        return call

"""The record: all that clients sent and got back, and all that was done to the cluster meanwhile.

It is a folder with three files of JSON lines, and it is all that the judge sees.
"""

import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

# What a client notes when no node gave it a SQLSTATE.
OK = "ok"
UNSENT = "no connection"
LOST = "connection lost"
SILENT = "no reply"

# What the service owes while a phase lasts, on the nodes that are not its victims. Weakest first.
SAFE = "safe"  # It may refuse, but is never wrong.
ANSWERING = "answering"  # It refuses no read.
PROMPT = "prompt"  # Nor does a scenario wait more than 2 s longer than with all nodes up.
BESET = "beset"  # Only hostile statements trouble it, so it refuses no write either.
CALM = "calm"  # The same, with nothing amiss. Its waits are the measure of the others.
DUTIES = [SAFE, ANSWERING, PROMPT, BESET, CALM]

COPIES = 3
# From this seed up tables have lists, scenarios read caches, and delegates and zones fail.
SCALE_FROM_SEED = 40_000
# From this one up the first captures are sure to have lists, shuffles take two hops, and the deck has two more cards.
AIMED_FROM_SEED = 80_000

_EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never steps, so that the order of two events can be trusted."""
    return _EPOCH + time.monotonic()


@dataclass(eq=False)
class Call:
    """One statement, and what came of it."""

    kind: str
    name: str
    sql: str
    facts: dict = field(default_factory=dict)
    node: int = 0
    timeout_s: float = 0
    start: float = 0
    end: float = 0
    outcome: str = OK
    message: str = ""
    notices: int = 0
    columns: list = field(default_factory=list)
    numeric: list = field(default_factory=list)
    rows: list = field(default_factory=list)

    @property
    def ok(self):
        return self.outcome == OK

    @property
    def in_doubt(self):
        """Whether a write that ended so may have taken effect, or may yet."""
        return self.outcome in ("40003", LOST, SILENT)

    @property
    def wait_s(self):
        return self.end - self.start

    def column(self, name):
        index = self.columns.index(name)
        return [row[index] for row in self.rows]


@dataclass(eq=False)
class Event:
    """A `phase` (which lasts until the next), a `fault`, or a `breach` that the lab itself saw."""

    kind: str
    time: float
    what: str
    nodes: list = field(default_factory=list)
    duty: str = SAFE


@dataclass
class Census:
    """How many copies each stored file had on the disks, counted just after all were owed.

    The `last` is taken when the clients have gone, and what nothing names has been collected.
    """

    owed_at: float
    copies: dict
    counted_at: float = field(default_factory=now)
    last: bool = False


class Recorder:
    def __init__(self, folder):
        self._folder, self._lock = Path(folder), threading.Lock()
        self._folder.mkdir(parents=True, exist_ok=True)
        self._calls = (self._folder / "calls.jsonl").open("w")
        self._events = (self._folder / "events.jsonl").open("a")
        self._events.truncate(0)
        self._censuses = (self._folder / "censuses.jsonl").open("w")

    def call(self, call):
        self._write(self._calls, call)

    def event(self, kind, what, nodes=(), duty=SAFE):
        self._write(self._events, Event(kind, now(), what, sorted(nodes), duty))

    def census(self, census):
        self._write(self._censuses, census)

    def _write(self, file, entry):
        with self._lock:
            print(json.dumps(vars(entry)), file=file, flush=True)


def add_event(folder, kind, what, nodes=(), duty=SAFE):
    """Adds to a record that another process is making on this machine."""
    with (Path(folder) / "events.jsonl").open("a") as file:
        print(json.dumps(vars(Event(kind, now(), what, sorted(nodes), duty))), file=file)


def read(folder):
    """The calls, events and censuses of a record, each in the order in which they began."""

    def entries(name, kind):
        with (Path(folder) / name).open() as file:
            return [kind(**json.loads(line)) for line in file]

    calls = sorted(entries("calls.jsonl", Call), key=lambda call: call.start)
    events = sorted(entries("events.jsonl", Event), key=lambda event: event.time)
    return calls, events, entries("censuses.jsonl", Census)

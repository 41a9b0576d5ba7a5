"""The promises by name, and what the judge found."""

import threading
from collections import Counter, defaultdict

DURABLE = "1: what was acknowledged survives, and no node answers as if it had not happened"
EXACT = "2, 3: an answer equals PostgreSQL's rerun, and is never partial"
ATOMIC = "4: a write is whole or absent, and one that was refused never takes effect"
REPORTED = "4: an interrupted capture ends, and whatif.captures tells how"
EXPLAINED = "5: the explanations are exactly the smallest sets that bring the row back"
ISOLATED = "a transaction reads one snapshot and its own writes, and commits whole or not at all"
REFRESHED = "a capture is of one snapshot of its tables, which only a refresh moves, and at once"
GOVERNED = "a hostile statement is refused for its size, or stops when it is told to"
HONEST_ERRORS = "an error has a documented code, and WI002 comes only after the timeout"
AVAILABLE = "with at most two nodes in trouble no read is refused, and with none no write"
TIMELY = "with two nodes down, or beside hostile statements, no scenario waits more than 2 s longer"
RECOVERS = "the cluster becomes whole by itself, and whatif.health is truthful"
COPIED = "each file is on three disks whenever whatif.health says so, or no disk has been lost"
CACHED = "captures that are replaced and refreshed answer from cached levels and baselines"
PROMISES = [
    DURABLE,
    EXACT,
    ATOMIC,
    REPORTED,
    EXPLAINED,
    ISOLATED,
    REFRESHED,
    GOVERNED,
    HONEST_ERRORS,
    AVAILABLE,
    TIMELY,
    RECOVERS,
    COPIED,
    CACHED,
]

SHOWN_PER_PROMISE = 5


class Verdict:
    def __init__(self, events):
        self._phases = [event for event in events if event.kind == "phase"]
        self._lock = threading.Lock()
        self.checked, self.broken = Counter(), defaultdict(list)
        self.figures = defaultdict(Counter)

    def hold(self, promise, kept, call, complaint):
        """Counts one check of a promise. Returns whether it was kept."""
        with self._lock:
            self.checked[promise] += 1
            if not kept:
                self.broken[promise].append(complaint + (self._describe(call) if call else ""))
        return kept

    def _describe(self, call):
        begun = [phase for phase in self._phases if phase.time <= call.end]
        during = (
            f", {begun[-1].duty} in episode {begun[-1].what} {begun[-1].nodes}" if begun else ""
        )
        return (
            f"\n      at {call.start:.3f} for {call.wait_s:.3f} s on node {call.node}{during}"
            f"\n      {call.sql[:200]}\n      {call.outcome} {call.message[:300]!r}"
        )

    def report(self):
        lines = []
        for title, counts in sorted(self.figures.items()):
            lines.append(f"{title}: " + ", ".join(f"{k} {v}" for k, v in sorted(counts.items())))
        for promise in PROMISES:
            broken = self.broken.get(promise, [])
            state = f"BROKEN {len(broken)} times" if broken else "kept"
            lines.append(f"{state} in {self.checked[promise]} checks: {promise}")
            lines += [f"    {complaint}" for complaint in broken[:SHOWN_PER_PROMISE]]
        tested = sum(1 for promise in PROMISES if self.checked[promise])
        lines.append(f"promises: {tested - len(self.broken)} passed, {len(self.broken)} failed")
        return "\n".join(lines)

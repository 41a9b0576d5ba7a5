"""The warehouse's transactions form one chain, and every answer is of an allowed point in it.

A point is a number of transactions. A read of the tables must be of a point past all that was
acknowledged before it. A read of the capture must be of the point that a refresh read, and that
refresh must not have been superseded.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict

from ..record import CALM, PROMPT, SILENT
from .history import GRACE_S
from .oracle import Oracle, bag
from .verdict import ATOMIC, DURABLE, EXACT, FOLLOWING, HONEST_ERRORS, ISOLATED, REFRESHED

KINDS = {"transaction", "snapshot", "pinned"}
# In calm, how long a capture that refreshes itself may be older than another node has shown it.
CALM_GRACE_S = 3
# How far it may be behind while nodes are merely down. Failures put its next try off, so this
# holds only if nothing worse has happened for twice as long.
LAG_S = 30


def check(history, timeline, oracle_dsn, verdict):
    for opening in history.calls:
        if opening.kind == "opening":
            _check_warehouse(opening, history, timeline, oracle_dsn, verdict)


def _check_warehouse(opening, history, timeline, oracle_dsn, verdict):
    calls = [call for call in history.calls if call.kind in KINDS and call.name == opening.name]
    follows = opening.facts.get("follows")
    chain = Chain(history, calls, verdict)
    scripts, questions = defaultdict(list), defaultdict(list)
    for call in calls:
        if call.ok and call.facts.get("to_be_refused"):
            verdict.hold(HONEST_ERRORS, False, call, "it is undeclared, and was to be refused")
        now = _tables_trail(call)
        if now is not None and chain.has(now, call):
            earliest, latest = chain.window(call.start, call.end)
            verdict.hold(DURABLE, earliest <= len(now), call, "a transaction is missing")
            verdict.hold(ATOMIC, len(now) <= latest, call, "it saw a transaction of the future")
            scripts[len(now)].append(call)
        if (pinned := _check_capture(history, chain, call, now, follows, verdict)) is not None:
            questions[pinned].append(call)
    if follows:
        _check_following(chain, timeline, questions, verdict)
    else:
        refreshes = history.writes[opening.facts["capture"]]
        _check_each_refresh_switches_once(refreshes, chain, questions, verdict)
    _replay(Oracle(oracle_dsn, history), opening, chain, scripts, questions, verdict)


class Chain:
    """The longest trail that is known to have been committed."""

    def __init__(self, history, calls, verdict):
        self._verdict = verdict
        writes = {call.facts["number"]: call for call in calls if call.kind == "transaction"}
        shown = [(trail, call) for call in calls for trail in _committed_trails(call)]
        self._trail = max((trail for trail, _ in shown), key=len, default=())
        self.writes = [writes[number] for number in self._trail]
        verdict.hold(ATOMIC, len(set(self._trail)) == len(self._trail), None, "one was done twice")
        for write in self.writes:
            verdict.hold(ATOMIC, _may_have_committed(write), write, "it failed, yet took effect")
        seen = 0
        for trail, call in sorted(shown, key=lambda pair: pair[1].end):
            self.has(trail, call)
            for write in self.writes[seen : len(trail)]:
                history.saw(write, call)
            seen = max(seen, len(trail))
        # One that was acknowledged and is in no trail lies beyond every point.
        places = {write: place for place, write in enumerate(self.writes, 1)}
        self._binding = [
            (history.binding_from(write), places.get(write, math.inf))
            for write in writes.values()
            if _may_have_committed(write)
        ]
        self._begun = list(itertools.accumulate((write.start for write in self.writes), max))

    def has(self, trail, call):
        complaint = f"its trail, ending {trail[-3:]}, is not the one that went on: a lost write"
        return self._verdict.hold(DURABLE, trail == self._trail[: len(trail)], call, complaint)

    def window(self, start, end):
        """The first and the last point that a snapshot taken between these times may be of."""
        earliest = max((place for since, place in self._binding if since < start), default=0)
        return earliest, bisect.bisect_left(self._begun, end)

    def window_of(self, refresh):
        return self.window(refresh.start, math.inf if refresh.outcome == SILENT else refresh.end)


def _answered(call):
    return [step for step in call.facts["steps"] if "result" in step]


def _trails(step):
    columns, _, rows = step["result"]
    texts = [row[columns.index("trail")] for row in rows] if "trail" in columns else []
    return [tuple(map(int, text.split()[1:])) for text in texts if text]


def _tables_trail(call):
    """The point of the tables at which a call began to read them, if it did."""
    steps = [step for step in _answered(call) if "scenarios" not in step]
    return next((trail for step in steps for trail in _trails(step)), None)


def _capture_trails(call):
    return {trail for step in _answered(call) if "scenarios" in step for trail in _trails(step)}


def _committed_trails(call):
    """A block that commits follows at once on its snapshot, or else it has undone another's work."""
    now = _tables_trail(call)
    if now is None:
        return list(_capture_trails(call))
    if call.kind == "transaction" and call.ok and _may_have_committed(call):
        return [(*now, call.facts["number"])]
    return [now, *_capture_trails(call)]


def _may_have_committed(write):
    *earlier, last = write.facts["steps"]
    was_sent = last["sql"] != "ROLLBACK" and all("result" in step for step in earlier)
    return was_sent and (write.ok or write.in_doubt)


def _check_capture(history, chain, call, now, follows, verdict):
    """Returns the point of the capture that the call read, if it read one that exists."""
    steps = [step for step in _answered(call) if "scenarios" in step]
    if not steps:
        return None
    if not verdict.hold(EXACT, all(map(_trails, steps)), call, "the marked row is missing"):
        return None
    trail, *others = _capture_trails(call)
    verdict.hold(ISOLATED, not others, call, "it saw two versions of the capture")
    if now is not None:
        verdict.hold(ISOLATED, len(trail) <= len(now), call, "its capture is ahead of its tables")
    windows = [
        chain.window_of(write)
        for write in history.candidates(call.facts["capture"], call)
        if write.kind == "refresh"
    ]
    if follows:
        windows = [(0, chain.window(call.start, call.end)[1])]
    kept = any(earliest <= len(trail) <= latest for earliest, latest in windows)
    verdict.hold(REFRESHED, kept, call, f"it is of point {len(trail)}, and not in {windows}")
    return len(trail) if chain.has(trail, call) else None


def _check_following(chain, timeline, questions, verdict):
    """Nobody is told of such a refresh, so it binds as a write in doubt does, once it was seen."""
    seen_at = {point: min(call.end for call in calls) for point, calls in questions.items()}
    verdict.figures["refreshes"]["automatic, that were seen"] += max(len(seen_at) - 1, 0)
    for point, calls in questions.items():
        passed_at = min(
            (time for later, time in seen_at.items() if later > point), default=math.inf
        )
        for call in calls:
            is_calm = timeline.least_duty(min(passed_at, call.start), call.end) == CALM
            kept = call.start <= passed_at + (CALM_GRACE_S if is_calm else GRACE_S)
            verdict.hold(FOLLOWING, kept, call, "it has gone back")
            if timeline.least_duty(call.start - 2 * LAG_S, call.end) in (PROMPT, CALM):
                earliest, _ = chain.window(call.start - LAG_S, call.end)
                kept = point >= earliest or not timeline.spares(call)
                verdict.hold(FOLLOWING, kept, call, f"it is over {LAG_S} s behind")
            if call.facts.get("final"):
                earliest, _ = chain.window(call.start, call.end)
                verdict.hold(FOLLOWING, point >= earliest, call, f"at {point}, not at {earliest}")


def _check_each_refresh_switches_once(writes, chain, questions, verdict):
    """Each point that the capture showed needs a refresh of its own."""
    refreshes = [c for c in writes if c.kind == "refresh" and (c.ok or c.in_doubt)]
    unused = sorted(map(chain.window_of, refreshes), key=lambda window: window[1])
    for point, calls in sorted(questions.items()):
        window = next((w for w in unused if w[0] <= point <= w[1]), None)
        if verdict.hold(REFRESHED, window, calls[0], f"no refresh is left to have read {point}"):
            unused.remove(window)


def _replay(oracle, opening, chain, scripts, questions, verdict):
    with oracle.connection:
        oracle.connection.execute(opening.sql.replace("CREATE TABLE", "CREATE TEMPORARY TABLE"))
        for point, following in enumerate([*chain.writes, None]):
            for call in scripts[point]:
                _compare_script(oracle, call, verdict)
            for call in questions[point]:
                _compare_scenarios(oracle, opening.facts["query"], call, verdict)
            if following:
                oracle.connection.execute("; ".join(following.facts["changes"]))


def _compare_script(oracle, call, verdict):
    """All its steps see one snapshot and their own writes, and change as many rows."""
    with oracle.after([]):
        for step in _answered(call):
            if step["sql"].startswith(("INSERT", "UPDATE", "DELETE")):
                right = oracle.connection.execute(step["sql"]).statusmessage
                verdict.hold(ISOLATED, step["tag"] == right, call, f"{step['tag']}, not {right}")
            elif step["sql"].startswith("SELECT") and "scenarios" not in step:
                _hold_equal(ISOLATED, oracle.rows(step["sql"]), step, call, verdict)


def _compare_scenarios(oracle, query, call, verdict):
    for step in _answered(call):
        rows = Counter()
        for side, changes in enumerate(step.get("scenarios", [])):
            with oracle.after(changes):
                columns, more = oracle.rows(f"SELECT {side} AS side, * FROM ({query}) answer")
            rows += more
        if rows:
            _hold_equal(EXACT, (columns, rows), step, call, verdict)


def _hold_equal(promise, right, step, call, verdict):
    given = bag(*step["result"])
    extra, missing = list(given[1] - right[1])[:2], list(right[1] - given[1])[:2]
    complaint = f"{step['sql']} gave {extra!s:.300} where PostgreSQL has {missing!s:.300}"
    verdict.hold(promise, given == right, call, complaint)

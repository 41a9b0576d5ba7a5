"""Refusals and waits are held to what the service owed at the time."""

import bisect
from collections import defaultdict

from .. import workload
from ..record import ANSWERING, BESET, CALM, DUTIES, LOST, OK, PROMPT, SAFE, SILENT, UNSENT
from .verdict import AVAILABLE, DURABLE, HONEST_ERRORS, RECOVERS, TIMELY

READS = {"what if", "why not", "explain", "scan", "rerun", "snapshot", "pinned", "large what if"}
VIEWS = {"list", "health", "stop"}
EXTRA_WAIT_S = 2

# These are answers of a kind, and the history says whether they are the right ones.
ANSWERS = {OK, "42P01", "WI001"}
REFUSALS = {"WI002", UNSENT, LOST, SILENT}
CONFLICT, SENT_AWAY, IO_ERROR = "40001", "57P01", "58030"


def check(history, events, verdict):
    calls = [call for call in history.calls if call.kind != "hostile"]
    writes = [call for call in calls if call.kind not in READS]
    phases = [event for event in events if event.kind == "phase"]
    starts = [phase.time for phase in phases]
    without_disk = defaultdict(list)
    for event in events:
        if (event.kind, event.what) == ("fault", "failed disk"):
            without_disk[phases[bisect.bisect(starts, event.time) - 1]] += event.nodes
    recoveries = [_span(event, calls) for event in events if event.what == "recovery by the operator"]
    waits = {duty: [] for duty in DUTIES}
    large_waits = defaultdict(lambda: defaultdict(list))
    for call in calls:
        first, last = bisect.bisect(starts, call.start) - 1, bisect.bisect(starts, call.end)
        during = phases[first:last] if first >= 0 else []
        spared = bool(during) and all(call.node not in phase.nodes for phase in during)
        duty = min((phase.duty for phase in during), key=DUTIES.index) if spared else SAFE
        # PostgreSQL's own code is the honest one on a node whose disk has failed, and nowhere else.
        if call.outcome != IO_ERROR or not any(
            call.node in without_disk[phase] for phase in during
        ):
            _check_error(call, spared, recoveries, verdict)
        _check_refusal(call, duty, writes, verdict)
        if call.kind == "what if" and call.ok:
            waits[duty].append(call)
        elif call.kind == "large what if" and call.ok:
            large_waits[call.facts["change"]][duty].append(call)
    _check_waits(history, waits, verdict)
    _check_large_waits(large_waits, verdict)
    for event in events:
        if event.kind == "breach" or (event.kind == "phase" and event.duty == CALM):
            verdict.hold(RECOVERS, event.kind != "breach", None, event.what)


def _span(recovery, calls):
    """From the operator's command to the first answer that shows the catalog to be back."""
    later = [call.end for call in calls if call.ok and call.start > recovery.time]
    return recovery.time, min(later, default=recovery.time)


def _check_error(call, spared, recoveries, verdict):
    if call.outcome in ANSWERS:
        return
    allowed = REFUSALS if call.kind in READS | VIEWS else REFUSALS | {"40003", CONFLICT}
    kept = call.outcome in allowed or call.outcome.startswith("53")
    kept = kept or (call.outcome == SENT_AWAY and not spared)
    if (call.kind, call.outcome) == ("snapshot", CONFLICT) and call.sql.startswith("BEGIN"):
        # A recovery may have given up what an open transaction has read.
        kept = any(call.start < end and start < call.end for start, end in recoveries)
    verdict.hold(HONEST_ERRORS, kept, call, "no such error is documented for this")
    if call.outcome == "WI002":
        complaint = f"refused before the timeout of {call.timeout_s} s"
        verdict.hold(HONEST_ERRORS, call.wait_s >= call.timeout_s, call, complaint)
    if call.outcome == SILENT and spared:
        verdict.hold(HONEST_ERRORS, False, call, "neither answered nor refused")


def _check_refusal(call, duty, writes, verdict):
    answered = call.outcome in ANSWERS
    if call.facts.get("final"):
        verdict.hold(DURABLE, answered, call, "refused after all faults had ended")
    elif call.kind in READS and duty != SAFE:
        verdict.hold(AVAILABLE, answered, call, "a read was refused")
    elif duty in (BESET, CALM):
        kept = answered or (call.outcome == CONFLICT and _had_a_rival(call, writes))
        verdict.hold(AVAILABLE, kept, call, "refused while nothing was broken")


def _had_a_rival(write, writes):
    """Appends never conflict with each other."""
    return any(
        other is not write
        and other.name == write.name
        and not other.kind == write.kind == "load"
        and other.start < write.end
        and write.start < other.end
        for other in writes
    )


def _check_waits(history, waits, verdict):
    titles = {
        CALM: "all up",
        BESET: "beside hostile statements",
        PROMPT: "one or two down",
        ANSWERING: "one or two ailing",
        SAFE: "any other time",
    }
    for duty, calls in waits.items():
        ms = sorted(round(call.wait_s * 1000) for call in calls)
        if ms:
            verdict.figures[f"scenarios' waits, {titles[duty]}"].update(
                count=len(ms),
                median_ms=ms[len(ms) // 2],
                p99_ms=ms[len(ms) * 99 // 100],
                worst_ms=ms[-1],
            )
    # A statement on another table may scan it. That is held to the bound, but must not loosen it.
    usual = [call for call in waits[CALM] if not _is_aside(history, call)]
    bound_s = max((call.wait_s for call in usual), default=0) + EXTRA_WAIT_S
    for call in waits[PROMPT] + waits[BESET]:
        verdict.hold(TIMELY, call.wait_s <= bound_s, call, f"waited more than {bound_s:.2f} s")


def _check_large_waits(waits_by_change, verdict):
    """Each large scenario is held to its own waits with all up, and loosens no other's bound."""
    for change, waits in waits_by_change.items():
        for duty, calls in waits.items():
            worst_ms = round(max(call.wait_s for call in calls) * 1000)
            verdict.figures[f"worst wait in ms, {change}"][f"{duty} ({len(calls)})"] = worst_ms
        bound_s = max((call.wait_s for call in waits[CALM]), default=0) + EXTRA_WAIT_S
        for call in waits[PROMPT] + waits[BESET]:
            verdict.hold(TIMELY, call.wait_s <= bound_s, call, f"waited more than {bound_s:.2f} s")


def _is_aside(history, call):
    capture = history.version_in(call)
    return capture is not None and workload.is_aside(call, capture)

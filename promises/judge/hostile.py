"""A hostile statement is answered rightly, refused for its size, or stopped when it is told to.

What the others get meanwhile is judged like all else.
"""

from .verdict import EXACT, GOVERNED

STOPPING_S = 5
CANCELLED, TERMINATED = "57014", "57P01"
MAY_BE_TOO_LARGE = {"long values", "long values in the catalog", "large definition"}


def check(calls, verdict):
    for call in calls:
        if call.kind == "hostile":
            _check_statement(call, verdict)


def _check_statement(call, verdict):
    facts = call.facts
    verdict.figures[f"hostile, {call.name}"][call.outcome] += 1
    stopped_at = facts.get("stopped_at")
    if "timeout_s" in facts:
        stopped_at = call.start + facts["timeout_s"]
    was_stopped = stopped_at is not None and stopped_at <= call.end
    if was_stopped:
        late_s = call.end - stopped_at
        complaint = f"it ran on for {late_s:.1f} s after its {facts['stop']}"
        verdict.hold(GOVERNED, late_s <= STOPPING_S, call, complaint)
        waits = verdict.figures["hostile, longest wait for a stop in ms"]
        waits[facts["stop"]] = max(waits[facts["stop"]], round(late_s * 1000))
    if call.ok:
        verdict.hold(GOVERNED, not call.sql.startswith("CREATE"), call, "it is past the limits")
        if facts["answer"]:
            verdict.hold(EXACT, call.rows == [[facts["answer"]]], call, f"gave {call.rows}")
        return
    expected = TERMINATED if facts["stop"] == "pg_terminate_backend" else CANCELLED
    too_large = call.name in MAY_BE_TOO_LARGE and call.outcome.startswith(("53", "54"))
    kept = too_large or (was_stopped and call.outcome == expected)
    verdict.hold(GOVERNED, kept, call, "no such error is documented for this")

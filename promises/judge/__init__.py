"""Holds a record to the promises. It needs the record and a PostgreSQL, and no cluster."""

import re
from collections import Counter

from .. import record
from . import answers, hostile, listings, restores, service, stock
from .history import History
from .timeline import Timeline
from .verdict import COVERED, FOLLOWING, GUARDED, REFRESHED, RESTORED, Verdict


def judge(folder, oracle_dsn):
    calls, events = record.read(folder)
    restores.date_back(calls)
    history, verdict = History(calls), Verdict(events)
    verdict.figures["faults"] = Counter(event.what for event in events if event.kind == "fault")
    for call in calls:
        verdict.figures[call.kind][call.outcome] += 1
        if call.kind == "explain" and call.ok:
            nodes = re.search(r"rows, from (\d+) node", str(call.rows))[1]
            verdict.figures["explained scenarios, by the nodes that they read"][int(nodes)] += 1
        if call.kind == "hops" and call.ok:
            verdict.figures["exchange_hops"][call.rows[0][0]] += 1
        if call.kind == "refresh" and call.ok and call.sql.startswith("REFRESH"):
            incremental = "refreshed from what changed" in str(call.facts.get("notices"))
            verdict.figures["refreshes"]["incremental" if incremental else "other"] += 1
    answers.check(history, oracle_dsn, verdict)
    stock.check(history, Timeline(events), oracle_dsn, verdict)
    hostile.check(calls, verdict)
    listings.check(history, verdict)
    restores.check(calls, verdict)
    service.check(history, events, verdict)
    _check_coverage(calls, events, verdict)
    return verdict


def _check_coverage(calls, events, verdict):
    """A promise that a client was there for must not be kept for lack of checks."""
    struck = verdict.figures["under way when a fault came"]
    faults = [event.time for event in events if event.kind == "fault"]
    for call in calls:
        if call.kind in ("shuffle", "backup", "restore", "grow", "refresh", "transaction"):
            struck[call.kind] += any(call.start < time < call.end for time in faults)
    played = " ".join(event.what for event in events if event.kind == "phase")
    for episode, kind in (("exchange_interrupted", "shuffle"), ("backup_interrupted", "backup")):
        if episode in played:
            verdict.hold(COVERED, struck[kind], None, f"no fault met a {kind}")
    verdict.hold(COVERED, verdict.checked[REFRESHED], None, "no capture of stock was asked")
    for kind, promise in (("backup", RESTORED), ("schedule", FOLLOWING), ("role", GUARDED)):
        if kind in verdict.figures:
            verdict.hold(COVERED, verdict.checked[promise], None, f"no check of: {promise}")
    if "schedule" in verdict.figures:
        incremental = verdict.figures["refreshes"]["incremental"]
        verdict.hold(COVERED, incremental, None, "no refresh was incremental")

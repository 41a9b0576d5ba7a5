"""Holds a record to the promises. It needs the record and a PostgreSQL, and no cluster."""

import re
from collections import Counter

from .. import record, warmth
from . import answers, chains, copies, hostile, listings, service, stock
from .history import History
from .verdict import CACHED, Verdict


def judge(folder, oracle_dsn):
    calls, events, censuses = record.read(folder)
    history, verdict = History(calls), Verdict(events)
    verdict.figures["faults"] = Counter(event.what for event in events if event.kind == "fault")
    for call in calls:
        verdict.figures[call.kind][call.outcome] += 1
        if call.kind == "explain" and call.ok:
            nodes = re.search(r"rows, from (\d+) node", str(call.rows))[1]
            verdict.figures["explained scenarios, by the nodes that they read"][int(nodes)] += 1
    _check_caches_were_read(calls, verdict)
    answers.check(history, oracle_dsn, verdict)
    stock.check(history, oracle_dsn, verdict)
    chains.check(calls, oracle_dsn, verdict)
    hostile.check(calls, verdict)
    listings.check(history, verdict)
    copies.check(calls, censuses, verdict)
    service.check(history, events, verdict)
    return verdict


def _check_caches_were_read(calls, verdict):
    plans = [c for c in calls if c.kind == "explain" and "level_cache" in c.facts["settings"]]
    for stem in {plan.name.split("_")[0] for plan in plans}:
        for cache, sign in warmth.SIGNS.items():
            count = sum(plan.name.startswith(stem) and sign in str(plan.rows) for plan in plans)
            verdict.figures[f"explained scenarios that read {cache}"][stem] = count
            verdict.hold(CACHED, count > 0, None, f"no scenario on {stem} was seen to read {cache}")

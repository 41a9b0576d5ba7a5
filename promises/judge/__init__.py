"""Holds a record to the promises. It needs the record and a PostgreSQL, and no cluster."""

import re
from collections import Counter

from .. import record
from . import answers, chains, copies, hostile, listings, service, stock
from .history import History
from .verdict import Verdict


def judge(folder, oracle_dsn):
    calls, events, censuses = record.read(folder)
    history, verdict = History(calls), Verdict(events)
    verdict.figures["faults"] = Counter(event.what for event in events if event.kind == "fault")
    for call in calls:
        verdict.figures[call.kind][call.outcome] += 1
        if call.kind == "explain" and call.ok:
            nodes = re.search(r"rows, from (\d+) node", str(call.rows))[1]
            verdict.figures["explained scenarios, by the nodes that they read"][int(nodes)] += 1
    answers.check(history, oracle_dsn, verdict)
    stock.check(history, oracle_dsn, verdict)
    chains.check(calls, oracle_dsn, verdict)
    hostile.check(calls, verdict)
    listings.check(history, verdict)
    copies.check(calls, censuses, verdict)
    service.check(history, events, verdict)
    return verdict

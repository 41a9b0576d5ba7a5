"""A restore is whole or absent, and gives back one instant of the time that its backup took.

What a restored cluster answered is dated back to that time, and then judged like any other answer.
"""

from collections import defaultdict

from .history import loads_in
from .verdict import RESTORED

ANSWERS = {"ok", "42P01", "WI001"}


def date_back(calls):
    """The instant is no earlier than the start of any load that the backup turns out to hold."""
    backups = {int(c.column("backup")[0]): c for c in calls if c.kind == "backup" and c.ok}
    sent = {}
    for call in calls:
        if call.kind == "load":
            sent.setdefault(
                (call.name, call.facts["number"]), call.facts.get("offered_at", call.start)
            )
    for number, restored in _by_backup(calls).items():
        reads = [call for call in restored if call.kind not in ("restore", "inventory")]
        scans = [read for read in reads if read.kind == "scan" and read.ok]
        held = [sent.get((scan.name, n), 0) for scan in scans for n in loads_in(scan)]
        backup = backups[number]
        start = min(max([backup.start, *held]), backup.end)
        for read in reads:
            read.start, read.end = start, backup.end


def check(calls, verdict):
    for restored in _by_backup(calls).values():
        attempts = [call for call in restored if call.kind == "restore"]
        inventories = [call for call in restored if call.kind == "inventory" and call.ok]
        whole = sorted(inventories[-1].rows) if inventories else []
        verdict.hold(RESTORED, bool(whole), attempts[-1], "nothing was restored in the end")
        for inventory in inventories:
            _check_inventory(inventory, whole, attempts, verdict)
        for call in restored:
            if call.kind not in ("restore", "inventory"):
                kept = call.outcome in ANSWERS or (call.kind, call.outcome) == ("visit", "42501")
                verdict.hold(RESTORED, kept, call, "refused after the restore")


def _check_inventory(inventory, whole, attempts, verdict):
    if inventory.rows:
        verdict.hold(RESTORED, sorted(inventory.rows) == whole, inventory, "only some names show")
        kept = any((a.ok or a.in_doubt) and a.start < inventory.end for a in attempts)
        verdict.hold(RESTORED, kept, inventory, "a restore that failed has taken effect")
    else:
        kept = not any(attempt.ok and attempt.end < inventory.start for attempt in attempts)
        verdict.hold(RESTORED, kept, inventory, "a restore that was acknowledged is gone")


def _by_backup(calls):
    groups = defaultdict(list)
    for call in calls:
        if "restored" in call.facts:
            groups[call.facts["restored"]].append(call)
    return groups

"""The copies that were counted on the disks agree with what `whatif.health` said of them.

A file may rightly be short of copies while its write is under way, and once nothing names it. Nothing
on a disk tells either. But its write is over when all that were running at its first sighting have
ended, and a file that is still there much later was not garbage.
"""

from ..record import COPIES
from .service import READS, VIEWS
from .verdict import COPIED

GARBAGE_GONE_WITHIN_S = 120


def check(calls, censuses, verdict):
    writes = [call for call in calls if call.kind not in READS | VIEWS]
    # For each file, the times between which it is known to have been part of what is stored.
    named_from, named_until = {}, {}
    for census in censuses:
        written_by = max((w.end for w in writes if w.start < census.counted_at), default=0)
        for name, copies in census.copies.items():
            named_from.setdefault(name, max(written_by, census.counted_at))
            if copies >= COPIES:
                named_until[name] = census.counted_at - GARBAGE_GONE_WITHIN_S * (not census.last)
    for census in censuses:
        for name, until in named_until.items():
            if named_from[name] <= census.owed_at <= until:
                copies = census.copies.get(name, 0)
                complaint = f"at {census.counted_at:.3f}, {name} was on {copies} disks"
                verdict.hold(COPIED, copies >= COPIES, None, complaint)

"""What a read was allowed to see, given the writes around it.

A write that was refused never takes effect. One that was acknowledged took effect between its
start and its end, and binds every read that starts later. One in doubt (40003, or no reply) may
take effect at any later time or never; but once a read has seen it, it has, and it may not vanish.
While a write is under way nodes may disagree, since only its acknowledgement is promised.
"""

import math
from collections import defaultdict

from ..record import Call

NOTHING = Call("drop", "", "(before the run)", start=-math.inf, end=-math.inf)


def loads_in(answer):
    """The numbers of the loads that an answer says it saw."""
    marks = sum(int(value or 0) for value in answer.column("marks"))
    return frozenset(number for number in range(marks.bit_length()) if marks >> number & 1)


class History:
    def __init__(self, calls):
        self.calls = calls
        self.versions, self.loads = {}, defaultdict(dict)
        self.writes = defaultdict(lambda: [NOTHING])
        for call in calls:
            if call.kind == "load":
                self.loads[call.name][call.facts["number"]] = call
            elif call.kind.startswith(("create", "drop", "refresh")):
                self.writes[call.name].append(call)
            if call.kind == "create capture":
                self.versions[call.facts["version"]] = call
        # For each capture, the loads that its first answer saw. All others have to agree.
        self.snapshots = {}
        self._first_seen = {}
        for call in sorted(calls, key=lambda call: call.end):
            if call.ok:
                self._learn_from(call)

    def _learn_from(self, read):
        seen = []
        if read.kind == "scan":
            seen = [self.loads[read.name].get(number) for number in loads_in(read)]
        elif read.kind in ("what if", "rerun") and (capture := self.version_in(read)):
            self.snapshots.setdefault(capture, loads_in(read))
            seen = [capture, *map(self.loads[capture.facts["table"]].get, loads_in(read))]
        elif read.kind == "list":
            for name, state, _ in read.rows:
                if state == "committed" and (capture := self.only_creation(name)):
                    seen.append(capture)
        for write in seen:
            self.saw(write, read)

    def saw(self, write, read):
        """To be told of reads in the order in which they ended."""
        self._first_seen.setdefault(write, read.end)

    def version_in(self, answer):
        return self.versions.get(int(answer.column("version")[0])) if answer.rows else None

    def only_creation(self, name):
        """The statement that made a capture, if its name was used just once."""
        made = [write for write in self.writes[name] if write.kind == "create capture"]
        return made[0] if len(made) == 1 else None

    def done_by(self, write):
        """A time by which the write is known to have taken effect."""
        return min(write.end if write.ok else math.inf, self._first_seen.get(write, math.inf))

    def binding_from(self, write):
        """The time from which no read may miss the write."""
        if write.ok:
            return write.end
        return self.done_by(write) if write.in_doubt else math.inf

    def may_show(self, write, read):
        return (write.ok or write.in_doubt) and write.start < read.end

    def candidates(self, name, read):
        """The creates and drops of a name, any one of which the read may reflect."""
        writes = self.writes[name]
        latest = max(write.start for write in writes if self.binding_from(write) < read.start)
        return [w for w in writes if self.may_show(w, read) and self.done_by(w) >= latest]

    def may_be_absent(self, name, read):
        return any(write.kind.startswith("drop") for write in self.candidates(name, read))

    def present(self, name, read):
        return [write for write in self.candidates(name, read) if write.kind.startswith("create")]

    def bounds(self, table, read):
        """The loads of a table that a read has to see, and those that it may."""
        loads = self.loads[table].items()
        return (
            {number for number, load in loads if self.binding_from(load) < read.start},
            {number for number, load in loads if self.may_show(load, read)},
        )

"""What the service owed to a call, given the phases that it lasted through."""

import bisect

from ..record import DUTIES, SAFE


class Timeline:
    def __init__(self, events):
        self._phases = [event for event in events if event.kind == "phase"]
        self._starts = [phase.time for phase in self._phases]

    def spares(self, call):
        during = self._during(call.start, call.end)
        return bool(during) and all(call.node not in phase.nodes for phase in during)

    def duty(self, call):
        return self.least_duty(call.start, call.end) if self.spares(call) else SAFE

    def least_duty(self, start, end):
        """On the nodes that were no victims."""
        duties = (phase.duty for phase in self._during(start, end))
        return min(duties, key=DUTIES.index, default=SAFE)

    def _during(self, start, end):
        first, last = bisect.bisect(self._starts, start) - 1, bisect.bisect(self._starts, end)
        return self._phases[first:last] if first >= 0 else []

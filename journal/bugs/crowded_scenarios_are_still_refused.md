# On small nodes under far too many scenarios, a few are refused for memory and not delayed

State: open
Class: refused

**How it showed.** With 120 analysts on 16 one-core nodes of 256 MiB, 12 scenarios of 711 got `53200`.

**Cause.** Three were crowded out, probably until their 40 s of starting again were over. Nine had a window of 400,000 rows, which
with its own sort nearly fills the operators' pool, so that it is sometimes refused with no rival.

**Fix.** Not mended. Starting again in turn brought 141 of 1,093 down to 24 of 799, and letting the node's largest statement start
again to the figure above. Left to try: a pool that lets a lone statement overdraw, and a sort that spills for the window above
it.

**Test.** `bugs/open/refused/crowded_scenarios_are_still_refused.py`, which rests on a race.

**Cost.** None.

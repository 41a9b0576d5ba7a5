# A node can be resident at a quarter above `--memory-mib`

State: open
Class: crash
Found by: measuring the governor

**How it showed.** Beside statements that make long values, [a node had five quarters of its limit](../governor.md). The exception (E30) was written down after that.

**Cause.** The watchdog counts allocated bytes, and not the program's pages or the blocks that the allocator keeps. A statement also goes on allocating until it has stopped.

**Fix.** None yet. The watchdog could act earlier, by what is resident.

**Way round.** Leave that quarter free, as the default does.

**Test.** `bugs/open/crash/resident_memory_passes_the_limit.py`.

**Cost.** None.

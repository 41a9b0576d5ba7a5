# `trace()` fails if its condition reads a value that a filter guards

State: mended
Class: refused
Found by: a test of `trace()`

**How it showed.** With `SELECT 20 / fee AS k … WHERE fee > 0`, the condition `k = 2` gets `22012`. So it does in version 0.4.

**Cause.** The condition is tested before the filter, to count the rows that this drops.

**Fix.** After such an error the trace is made again, and the condition then reads a value that fails as NULL. To test it only behind the filter would hide the dropped rows that do have the value.

**Test.** `golden/trace_finds_dropped_partners.slt`.

**Cost.** None.

# `trace()` fails if its condition reads a value that a filter guards

State: open
Class: refused
Found by: a test of `trace()`

**How it showed.** With `SELECT 20 / fee AS k … WHERE fee > 0`, the condition `k = 2` gets `22012`. So it does in version 0.4.

**Cause.** The condition is tested before the filter, to count the rows that this drops.

**Fix.** None was tried. To test it only behind the filter would hide the dropped rows that do have the value. It takes a way to give NULL for a value that fails.

**Test.** `bugs/open/refused/trace_fails_on_a_value_that_a_filter_guards.py`.

**Cost.** None.

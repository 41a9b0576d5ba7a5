# `CREATE CAPTURE` runs out of memory on 100 rows when a value passes through some 20 steps of `coalesce(x + fee, 0)`

State: open
Class: refused
Found by: a tester (a model) of the evaluator

**How it showed.** The query takes milliseconds. Its capture doubles with each step: 18 take 500 MiB, and 22 get `53200`, with the node over its limit.

**Cause.** Probably `provenance/src/split/linear.rs`. `coalesce` becomes a `CASE` on `null_test`, which copies the tests of all the steps before.

**Fix.** None yet. Reuse an operand only through one function that declines past a size.

**Way round.** Put the `coalesce` around `fee` alone, where that means the same.

**Test.** `bugs/open/refused/capture_doubles_with_each_coalesce.py`.

**Cost.** None.

# A sweep crashed if a statement read a column only by its remainder, day or hour

State: mended
Class: crash
Found by: the differential fuzzer, seed 357, before any release had it

**How it showed.** `XX000` for `WHAT IF (UPDATE t SET b = a % 28; …) SWEEP …`.

**Cause.** The stand-in for such a column got the next free number of its plan, and the sweep gave the same number to another. That might also have given a wrong answer.

**Fix.** `bind_to_baseline` takes its caller's numbers, and a sweep asks it for no stand-ins.

**Test.** `fuzz::random_scenarios_on_one_node`, and `level_cache::a_sweep_may_have_a_statement_that_reads_only_a_remainder`.

**Cost.** None.

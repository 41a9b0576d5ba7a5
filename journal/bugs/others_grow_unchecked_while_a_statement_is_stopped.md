# One statement that is too large, beside two ordinary ones, takes a node of 1,024 MiB past 1,365: the whole machine, by default

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** The kernel kills it. The large statement gets its 53200, but holds its 860 MiB for some tenths of a second more, and even grows. Meanwhile
the others allocate as they like, and none is stopped, paused or made to start again.

**Cause.** `stop_the_largest` (scheduler/src/memory.rs) counts all that a stopped statement holds as `leaving_bytes`, so it does nothing until the excess is
larger than that: until nearly twice the limit. Nothing makes a statement that allocates wait until those bytes have really gone.

**Fix.** None yet.

**Test.** `bugs/long/crash/others_grow_unchecked_while_a_statement_is_stopped.py`, which is expected to fail.

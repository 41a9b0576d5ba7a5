# One statement that is too large, beside two ordinary ones, takes a node of 1,024 MiB past 1,365: the whole machine, by default

State: mended
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** The kernel kills it. The large statement gets its 53200, but holds its 860 MiB for some tenths of a second more, and even grows. Meanwhile
the others allocate as they like, and none is stopped, paused or made to start again.

**Cause.** `stop_the_largest` (scheduler/src/memory.rs) counts all that a stopped statement holds as `leaving_bytes`, so it does nothing until the excess is
larger than that: until nearly twice the limit. Nothing makes a statement that allocates wait until those bytes have really gone.

**Fix.** Past the limit, [whoever allocates waits](../waiting-for-memory.md) until the memory has really gone. A stopped statement that still grows waits too,
while others make room.
An operator's request for memory is a checkpoint, so this statement's merge now stops at once.

**Test.** `governor/tests/ceiling.rs`, the end of `the_largest_starts_again_…` in `scheduler/src/memory.rs`, and
`bugs/checks/others_grow_unchecked_while_a_statement_is_stopped.py`.

**Cost.** Beside a statement that is too large, other large ones pause, and may have to start again. A write that cannot gets `53200`.

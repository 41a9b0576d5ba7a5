# A `DISTINCT` aggregate of long values was refused for memory, and did not spill

State: mended
Class: refused
Found by: the promise check

**How it showed.** In the first check of P67. On a node of 512 MiB, `count(DISTINCT …)` of a million texts of 256 bytes got `53200`.
Three million of 128 bytes were counted, and so was the million after `SET gather_limit_rows = 0`.

**Cause.** Gathered rows reach an operator that can spill in waves of a few shards, and each wave must fit in a quarter of the node's memory. The waves were sized
as if every value had 12 bytes. So these rows came all at once.

**Fix.** No row of a wave is read until it is whole. So a plain query gathers one that does not fit again, a quarter of its shards at a time, down to one
(`dataflow/src/shards.rs`). The bound is the same, and nothing changes until it refuses. [Shuffled rows had a bug of their own](shuffled_long_rows_do_not_spill.md).

**Test.** `limits::rows_that_are_longer_than_was_guessed_come_in_smaller_waves` in `session`.

**Cost.** The work for a wave that did not fit is lost. A query of which even one shard's rows do not fit is refused later than it was, and may have sent rows by then.
One that cannot spill also gets further, and is stopped by the node's limit: a window over long values took 234 of 256 MiB, where it had taken 191, and 513 of 512. The node survived.

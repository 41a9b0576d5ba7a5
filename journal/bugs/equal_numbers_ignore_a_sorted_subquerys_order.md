# Of equal numbers in a sorted subquery, a group may keep another than PostgreSQL's

State: mended
Class: wrong
Found by: the fuzzer

**How it showed.** Seed 8410954 of `whatif-bench fuzz --wide`. A sorted capture has 0.0000 and then 0.000, and `GROUP BY` over it gave 0.000. PostgreSQL keeps the first, and its `min` and `max` keep the last.
The value is the same, and the README says that either may be kept. But with no ties in that order and so few rows, none of PostgreSQL's plans gave ours: hashed, sorted or parallel.

**Cause.** Groups are folded shard by shard, in no order (`group_by_value` in `language/src/build/mod.rs`).

**Before 0.6.** One was built, and taken back. Over sorted rows, a key was replaced by its `first_value` in the group, and the argument of `min` or `max` by the `last_value` among its equals. The seed then agreed.
But a window has to hold a whole partition. On a node of 1 GiB, `max(x)` and `GROUP BY x` over a sorted view of 6,000,000 rows, nine tenths of them 0, got `53200`, where they had taken 2 s.
Over a sorted capture of 2,000,000 rows they took 1.6 s in place of 0.3. To lose such answers is worse than another number of zeros. A fold that carries the sort's keys would need no window,
but is new to both executors and to the format, and was not built. A cast to `numeric(p, s)` gives all values the same digits.

**Reopened.** [The promise was narrowed](../where-we-stop-following-postgresql.md) to allow it in 0.4. That mended nothing, and has been taken back.

**Fix.** Over ordered rows, each value is folded as a text that has its row's place in it (`language/src/build/synonyms.rs`). That needs no window and no new fold. [More](../equal-values.md).

**Test.** `golden/equal_values.slt`.

**Cost.** Such a fold works a row at a time. A capture keeps a term for each value under a `min` or `max` that a class changes.

# A query with very many subqueries that can fail ran for a long time on a few rows

State: mended
Class: slow
Found by: the fuzzer

**How it showed.** `whatif-bench fuzz`, seed 8210326. A plain query over 39 rows took 40 s. A union of 1,024 counts took 26 s, and one of 2,048 over a minute.

**Cause.** Gates give a plan thousands of stages. After each, every result that was still held was looked for in all later stages, so the time grew with the cube of their number.

**Fix.** Each source's readers are found once, before the first stage (`readers` in `dataflow/src/run.rs`). The query now takes 4 to 5 s on a busy machine, over half of that for estimates while it is planned. A union of 4,096 counts takes under 2 s.

Two other cases passed the fuzzer's minute, with `--wide`, for other reasons. Seed 8420036 joins up to four million rows with `shrink_thresholds = 100000000`, and spills; without the test's settings that takes 0.6 s.
Seed 8420344 joins a capture of 20,000 rows to itself twice, and was too slow for PostgreSQL's 10 s as well. How long either of us needs for it was not measured.

**Test.** `crates/whatif/tests/golden/thousands_of_stages.slt`.

**Cost.** None.

# sources() ran out of memory numbering the twins of a table that has none

State: mended
Class: refused
Found by: not recorded

**How it showed.** Over three million rows on a node of 700 MiB, the sources of a test of `row_number()` got `53200`, and those of a limit over a join took 21 s. Version 0.2.1 gave them in 3 s and 1 s.

**Cause.** The fix of `sources_gives_both_twins_over_a_join` sorts the table by all its columns for each of three scans.

**Fix.** One aggregate first tells whether the table, under the scenario, has two rows that are alike. If not, every twin number is 1 (`provenance/src/twins.rs`).

**Test.** `sources_numbers_twins_only_if_there_are_any` in `crates/whatif/tests/it/why_not.rs`.

**Cost.** That aggregate. A table that has twins is still sorted.

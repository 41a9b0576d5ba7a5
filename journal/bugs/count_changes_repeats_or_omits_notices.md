# count_changes gave a notice twice, once for two statements, or not at all

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Twice when a scenario turned into a rerun, once for two equal counts under `COMPARE`, and never under
`WHY NOT` or in a sweep in one plan.

**Cause.** A rerun counted again, an exploration dropped every notice that it had seen, and the other two never counted.

**Fix.** A rerun does not count again. An exploration drops only what another of its questions has said as often. A
sweep that counts goes point by point, and `WHY NOT` admits its scenario as a `SELECT` does.

**Test.** `each_statement_is_counted_once_however_it_is_asked` in `crates/session/tests/it/versions.rs`.

**Cost.** With `count_changes` on, a sweep is never in one plan.

# A capture of version 0.2 with an IN behind a guard was refused once its tables were gone

State: mended
Class: refused
Found by: not recorded

**How it showed.** `WHERE id = 1 OR id IN (SELECT n + 1 FROM sales)` got `WI001`, where 0.2.1 answered.

**Cause.** The binder now keeps such a subquery from the rows that the guard turns away, so its plan is not the stored one, and the terms were doubted.

**Fix.** The new plan is also compared without those guards (`capture/src/review.rs`). They change no row, but without them a scenario may fail. So such a capture is still rerun while that is possible and allowed, and is otherwise answered from its terms.

**Test.** `a_capture_that_only_lacks_guards_outlives_its_tables` in `crates/whatif/tests/it/formats.rs`.

**Cost.** From its terms, a scenario may fail on a row that the guard turns away, as it did in 0.2.

# A capture that an older version made without a fence was refused once its tables were gone

State: mended
Class: refused
Found by: not recorded

**How it showed.** Version 0.2.2 captured `WITH known AS MATERIALIZED (SELECT * FROM sales JOIN shops USING (shop)), large AS (SELECT * FROM known WHERE n * 2 > 5) SELECT * FROM large`.
After an upgrade and `DROP TABLE`, reading it got `WI001`. So did a capture of version 0.2 with such a condition directly on a query that is materialised, or used twice.

**Cause.** The fixes of `materialized_query_inside_another_is_no_fence` and `materialized_is_no_fence` put a fence in the plan. It was then not the stored one, and the terms were doubted, though a fence changes no row.

**Fix.** The plans are also compared without their fences (`capture/src/review.rs`). If they then agree, the capture is treated as in `unguarded_capture_of_0_2_is_refused`, and its terms for `WHY NOT` are trusted.

**Test.** `a_capture_that_only_lacks_a_fence_outlives_its_tables` in `crates/whatif/tests/it/formats.rs`.

**Cost.** While its tables are there, its scenarios are rerun until it is refreshed. From its terms, a scenario may fail on a row that the join drops, as it did before.

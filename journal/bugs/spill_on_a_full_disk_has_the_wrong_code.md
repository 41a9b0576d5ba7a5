# A spill on a full disk gives 58030

State: mended
Class: faults
Found by: the promise check

**How it showed.** With seed 40,005, while every disk was full, one scenario under `shrink_thresholds` got `58030` where `53100` is documented.

**Cause.** DataFusion's writer of spills wraps the system's error in one of no kind, and we looked only at the outer one.

**Fix.** `table_executor/src/failure.rs` looks at all the causes.

**Test.** `a_spill_tells_a_full_disk_from_a_broken_one`.

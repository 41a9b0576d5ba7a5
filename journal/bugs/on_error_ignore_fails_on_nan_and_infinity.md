# ON_ERROR ignore fails the whole load for one NaN, inf or 'infinity', though it is there to leave out "each row with a value that its column cannot hold"

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** Pandas writes `inf` for a division by zero, polars writes NaN, and PostgreSQL exports 'infinity' for an open end. Each gets 0A000, in CSV and
in Parquet. `abc` is skipped. NULL 'NaN' cannot help a file that also has empty fields, nor Parquet.

**Cause.** crates/load/src/target.rs, `Target::skips`, takes only codes of class 22, and `not_finite` gives 0A000.

**Fix.** `Target::skips` takes those too. Taking every `0A000` was written first, and dropped: a Parquet column of an unsupported type would have lost all its
rows.

**Test.** `a_value_that_is_not_finite_is_skipped_like_any_other_bad_one` in `load_text.rs`.

**Cost.** None.

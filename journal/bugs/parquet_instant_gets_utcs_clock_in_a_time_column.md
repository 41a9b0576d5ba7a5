# A Parquet timestamp with a zone is stored in a `time` column as UTC's clock, and in a `timestamp` column as its own zone's

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Pandas shows 2026-04-01 00:30+02:00, in Europe/Paris. A `timestamp` gets 00:30 and a `date` 1 April, but a `time` gets 22:30, also in a
session in Paris. So a table that keeps a call's day and its time of day apart has it on 1 April at 22:30. A CSV of the same frame gives 00:30.

**Cause.** crates/exact/src/vector/foreign.rs, `from_foreign_in`, calls `on_clocks_of` only for `Type::Date | Type::Timestamp`. A time falls through to the
plain cast.

**Fix.** A `time` is taken from the zone's clocks, as a `date` and a `timestamp` are.

**Test.** `a_time_of_day_is_on_the_clocks_of_the_files_zone` in `load_parquet.rs`.

**Cost.** None.

# Under INFER, a later file's values lose their `Z`, or their date, with no error and no notice

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In a session in Paris, the first file has local times and makes a `timestamp`. A later one has 2026-03-31T23:30:00Z, which is 1 April there,
and is stored as 23:30 on 31 March. Loaded together the two give 1 April, and the same instant written as 01:30+02:00 gets 42804, though that one would be
right. Likewise a `time` column takes a later Parquet file's timestamps, and drops their dates.

**Cause.** crates/lake/src/kept.rs. `needed_by` and `check_foreign` compare in UTC, having only the session's DateOrder and not its zone. `wider` has no type
for `time`.

**Fix.** All of `lake/src/kept.rs` compares in the load's zone, and a `time` takes no value that has a date or an offset.

**Test.** `a_later_file_loses_neither_its_zone_nor_its_date` in `load_inferred.rs`.

**Cost.** None.

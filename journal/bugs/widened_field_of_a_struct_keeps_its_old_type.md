# After a lake widens a struct's fields, old files' values keep their old types, so one value has two spellings and makes two groups

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `day` goes from date to timestamp_ntz, as Delta's type widening allows. As a column, both files' rows fall in one group. In a struct they are
"2026-03-01" and "2026-03-01T00:00:00". So it is with a decimal's scale, and with Iceberg's float that becomes a double.

**Cause.** crates/lake/src/nested.rs, `as_today`, leaves a `Layout::Plain` part as the file has it.

**Fix.** `Layout::as_today` gives each leaf to the conversion that a column gets. No record tells which captures met a widened field, so each that reads a
lake's `jsonb` column is in doubt after the upgrade (`migrate/src/v4.rs`).

**Test.** `test_a_field_has_the_type_of_today` in `clients/lakes/test_nested.py`.

**Cost.** Some sound captures over lakes are refreshed once.

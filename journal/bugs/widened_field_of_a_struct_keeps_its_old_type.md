# After a lake widens a struct's fields, old files' values keep their old types, so one value has two spellings and makes two groups

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `day` goes from date to timestamp_ntz, as Delta's type widening allows. As a column, both files' rows fall in one group. In a struct they are
"2026-03-01" and "2026-03-01T00:00:00". So it is with a decimal's scale, and with Iceberg's float that becomes a double.

**Cause.** crates/lake/src/nested.rs, `as_today`, leaves a `Layout::Plain` part as the file has it.

**Fix.** None yet.

**Test.** `bugs/open/wrong/widened_field_of_a_struct_keeps_its_old_type.py`, which is expected to fail.

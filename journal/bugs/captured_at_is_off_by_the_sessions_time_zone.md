# In a session that is not in UTC, a capture or a backup of a moment ago is hours old, or in the future

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In New York `now() - captured_at` is minus five hours, so an alert on a capture's age stays quiet. `WHERE loaded_at > taken_at` misses five
hours of rows. JDBC sends its zone unasked, so such a query was right under 0.5. No document says that these columns are in UTC.

**Cause.** `captured_at` (and the `last` of `whatif.reruns`) and `taken_at` (`listed_fields` in crates/load/src/backup/mod.rs) are instants in UTC, typed
`timestamp`.

**Fix.** [That of its twin](captured_at_is_hours_off_in_a_time_zone.md).

**Test.** `bugs/mended/captured_at_is_hours_off_in_a_time_zone.py`.

**Cost.** None.

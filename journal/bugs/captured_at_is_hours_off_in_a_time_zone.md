# In a session with a time zone, as JDBC's always has, a capture that was just made is nine hours old, or lies in the future

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In Tokyo `now() - captured_at` is 9 hours. In Los Angeles, a row written after the capture has `written_at < captured_at`, and so seems to be
in it. `last_rerun_at` is as wrong, and `SHOW BACKUPS` has `taken_at` likewise, after which docs/recovery.md tells the operator to load again.

**Cause.** these columns are a `timestamp` that holds UTC's clock (crates/session/src/views.rs; crates/load/src/backup/mod.rs). That was right only while every
session was in UTC.

**Fix.** `captured_at`, `last_rerun_at` and `taken_at` are `timestamptz`. HTTP's `captured_at` is shown in the session's zone, as the listing is.

**Test.** `bugs/mended/captured_at_is_hours_off_in_a_time_zone.py`.

**Cost.** Their texts end in an offset, and drivers give a time with a zone.

# A slow backup sets the time of the latest backup back

State: mended
Class: wrong
Found by: a tester (a model) of backups and recoveries

**How it showed.** It ended after a later one, and `whatif_last_backup_timestamp_seconds` fell to its own instant.

**Cause.** It overwrote the value without a look at it.

**Fix.** A later instant stays, unless it lies in the future, as one from a wrong clock may.

**Test.** `a_slow_backup_leaves_a_later_ones_instant_but_none_in_the_future` in `load/src/backup/mod.rs`.

**Cost.** None.

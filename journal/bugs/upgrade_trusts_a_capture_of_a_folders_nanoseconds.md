# After the upgrade from 0.5, a capture over nanoseconds in a lake's folder names keeps January's last instant in February

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** It is neither in doubt nor stale.

**Cause.** `Snapshot::has_nanoseconds` (crates/lake/src/snapshot.rs) looks only at the files' footers, which lack a column that folders give. So `Units::doubt`
(crates/migrate/src/nanoseconds.rs) finds none. The pin keeps the rounded value too, so reruns and `ALTER CAPTURE … ALLOW ()` repeat it. `EARLIER` names the
program of version 0.5. A doubt or a right answer mends it, and so does `stale`.

**Fix.** None yet.

**Test.** `bugs/long/wrong/upgrade_trusts_a_capture_of_a_folders_nanoseconds.py`, which is expected to fail.

# A clone that once had a schedule loses its answers to the next `PURGE`

State: mended
Class: lost
Found by: a tester (a model) of durability

**How it showed.** After `REFRESH EVERY` and `REFRESH MANUALLY`, a purge made the clone anew from today's rows.

**Cause.** `Upkeep` held two facts in one variant, and a schedule overwrote that the capture was a clone.

**Fix.** A schedule carries that fact (`tables/src/upkeep.rs`), and only a refresh or a replacement clears it. A clone that lost it under 0.4.0 cannot be told from another capture.

**Test.** `no_purge_changes_a_clone_whatever_schedules_it_has_had` in `session/tests/it/overlaps.rs`.

**Cost.** A stored field. A scheduled clone stays `unpurged` until it is refreshed.

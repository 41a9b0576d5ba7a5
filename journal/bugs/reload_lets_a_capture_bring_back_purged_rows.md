# A capture that is made beside a `PURGE` and a reload has the erased rows

State: mended
Class: security
Found by: a tester (a model) of the promises

**How it showed.** While a capture was being made, a customer was purged and the table reloaded by a copy, a drop and a rename. The capture then showed her, was not `unpurged`, and no later purge reached it.

**Cause.** The commit looked for a purge in the table as it was then, and took a table that was gone for one that was not purged.

**Fix.** A capture whose table is dropped before its commit starts again, from the tables of then.

**Test.** `no_capture_goes_back_to_rows_that_were_refreshed_or_purged_away` in `session/tests/it/overlaps.rs`.

**Cost.** After a plain `DROP TABLE` such a statement gets `42P01`, where it used to commit a capture without its table.

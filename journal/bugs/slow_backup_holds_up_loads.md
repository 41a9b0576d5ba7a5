# While a backup writes to a slow archive, a load from local files waits until it is nearly done

State: mended
Class: crash
Found by: a tester (a model) of the operator's tools

**How it showed.** With 20 s for each file that the backup put, a local `COPY` of 100 rows ran into its timeout of 8 s.

**Cause.** `Transfer::copy` in `load/src/backup/transfer.rs` holds a permit of `loads.parts` for all of a shard's copying, and loads need the same permits.

**Fix.** Every request to an object store is timed on its statement's account. A permit of any queue that has mostly been spent waiting so counts against no other statement ([the design](../schedules-and-shares.md)). That goes for loads, exports and scans of lakes too.

**Test.** `a_job_that_waits_for_a_store_keeps_out_only_its_own_statement` in `scheduler`, and `bugs/timed/slow_backup_holds_up_loads.py`.

**Cost.** Others wait for about a second. The statement that waits keeps its buffers beside theirs. So this goes [for only as many permits as a queue has](stalled_store_lets_all_waiting_loads_in.md), and two backups to a stalled store can still hold up loads.

# While a backup writes to a slow archive, a load from local files waits until it is nearly done

State: open
Class: crash
Found by: a tester (a model) of the operator's tools

**How it showed.** With 20 s for each file that the backup put, a local `COPY` of 100 rows ran into its timeout of 8 s.

**Cause.** `Transfer::copy` in `load/src/backup/transfer.rs` holds a permit of `loads.parts` for all of a shard's copying, and loads need the same permits.

**Fix.** None yet. Hold no shared permit while waiting for an outside store.

**Way round.** Back up to a folder, and copy that.

**Test.** `bugs/open/crash/slow_backup_holds_up_loads.py`.

**Cost.** None.

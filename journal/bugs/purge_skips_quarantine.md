# A damaged copy kept purged rows on the disk for ever

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** After `DELETE` and `PURGE`, the customer could still be read in `store/quarantine`.

**Cause.** Nothing removed a file from quarantine with its segment.

**Fix.** `Store::remove` takes the quarantined file too, and collection looks at quarantine, also for segments that have no other file here.

**Test.** `files_leave_quarantine_only_when_they_read_well_or_are_replaced_or_removed` in `store/tests/it.rs`.

**Cost.** None.

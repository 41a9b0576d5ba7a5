# A capture that was acknowledged was also listed as interrupted

State: mended
Class: wrong
Found by: the promise check, seed 940003

**How it showed.** While a voter retired, `whatif.captures` had two rows for each of two new captures: one `committed`, and one `failed`.

**Cause.** By reading, and by the times in the record: the transaction that begins a write was overdue, and was sent again after 400 ms. The write committed, and removed its record.
Then the first copy arrived. It expected only that there was no record, so it made one, which the controller failed.

**Fix.** It also expects the stamp of one of the catalog's removal keys. A write whose beginning took over 100 ms stamps that key as it removes its record.
To stamp it always would cost nearly every write a transaction. So the row can still appear if a copy was sent sooner, after a broken connection, or if the coordinator dies before it removes the record.

**Test.** `a_late_copy_of_its_beginning…` in `cluster/src/simulation/pending.rs`.

**Cost.** After a slow beginning, one later write on each node takes one more transaction.

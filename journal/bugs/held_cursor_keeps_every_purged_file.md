# A held cursor on a `COMPARE` or a `SWEEP` keeps the purged rows of every table on the disk, though no transaction is open

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** A user with no grant holds a cursor on `COMPARE SELECT 1`. `PURGE` of another's table succeeded, and the erased row was on the disk 40 s later. Her session is `idle`, so no timeout ends it.

**Cause.** Probably an exploration's stream keeps its `Subject` (`capture/src/explore/mod.rs`), and with it the transaction's snapshot of all names.

**Fix.** None yet. A result owns the files that it reads, and no transaction.

**Way round.** After a purge, end the sessions that are older.

**Test.** `bugs/open/security/held_cursor_keeps_every_purged_file.py`.

**Cost.** None.

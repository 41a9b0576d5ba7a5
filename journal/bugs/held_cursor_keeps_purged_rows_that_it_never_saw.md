# A held cursor keeps purged rows on the disk that its own transaction had deleted before it

State: open
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** `BEGIN`, `DELETE`, `DECLARE … WITH HOLD`, `COMMIT`, `PURGE`. The erased value stays in a file until the cursor is closed. Version 0.4 erases it.

**Cause.** To keep its earlier files, [such a cursor](held_cursor_loses_its_own_transactions_rows.md) holds the table's whole manifest from before the transaction.

**Fix.** None was built. Its own manifest would need lists of just its files. To undo the hold would have such cursors lose their rows. Declare the cursor after the `COMMIT`, or close it.

**Test.** `bugs/open/security/held_cursor_keeps_purged_rows_that_it_never_saw.py`.

**Cost.** None.

# A held cursor keeps purged rows on the disk that its own transaction had deleted before it

State: mended
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** `BEGIN`, `DELETE`, `DECLARE … WITH HOLD`, `COMMIT`, `PURGE`. The erased value stays in a file until the cursor is closed. Version 0.4 erases it.

**Cause.** To keep its earlier files, [such a cursor](held_cursor_loses_its_own_transactions_rows.md) held the table's whole manifest from before the transaction.

**Fix.** Its own manifest now has all its files, and no others. The commit takes the earlier ones up from the table's old manifest, as it does for a name.
Where the transaction has replaced files that are in lists, the `DECLARE` makes new lists, and the cursor reads those.

A file that the cursor still reads stays whole until it is closed, with any rows that were only masked there. That is so for every cursor, and [the manual](../../docs/clients.md#cursors) now says it.

**Test.** `cursors::a_held_cursor_keeps_no_file_that_its_transaction_had_replaced_before_it`, with loose files and with lists. The latter failed the first fix, which staged the lists under a write of the cursor's own.

**Cost.** Such a `DECLARE` writes lists. A cursor that reads only earlier files now needs a manifest too.

# A held cursor over its own transaction's rows gets `WI002` once they are deleted

State: open
Class: refused
Found by: a tester (a model) of changing data

**How it showed.** A transaction fills a table, declares the cursor and commits. Seconds after a `TRUNCATE`, the cursor gets "no intact copy of segment" on a healthy node.

**Cause.** A query keeps its files through its `Snapshot`. A transaction's own version has none, and the commit gives the cursor no hold on the new manifest.

**Fix.** In part. The cursor keeps its tables' manifests from before the transaction and from just after the commit (`tables/src/holds.rs`), which mends the case above.
Files that no manifest ever names are still lost: those whose rows the same transaction deletes after the `DECLARE`. So are those that another write replaces in the instant after the commit.
To compute all rows at the `DECLARE` would refuse large exports that work today.

**Way round.** Declare the cursor after the `COMMIT`.

**Test.** `cursors::a_held_cursor_keeps_the_files_that_its_own_transaction_wrote`, and for what is left `bugs/open/refused/held_cursor_loses_its_own_transactions_rows.py`.

**Cost.** None.

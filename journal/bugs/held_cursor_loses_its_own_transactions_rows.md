# A held cursor over its own transaction's rows gets `WI002` once they are deleted

State: open
Class: refused
Found by: a tester (a model) of changing data

**How it showed.** A transaction fills a table, declares the cursor and commits. Seconds after a `TRUNCATE`, the cursor gets "no intact copy of segment" on a healthy node.

**Cause.** A query keeps its files through its `Snapshot`. A transaction's own version has none, and the commit gives the cursor no hold on the new manifest.

**Fix.** None yet. A result owns the files that it reads.

**Way round.** Declare the cursor after the `COMMIT`.

**Test.** `bugs/open/refused/held_cursor_loses_its_own_transactions_rows.py`.

**Cost.** None.

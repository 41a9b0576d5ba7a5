# A large MERGE commits though it takes away a key that ON DELETE RESTRICT protects

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Known from journal/bugs/merge_ignores_restrict.md. The MERGE deletes account 0, and inserts another account 0 and a child of it. PostgreSQL
gives 23503, and so do we for a small source. With 500,000 more rows, which change nothing that the key reads, it succeeds. Control: the same MERGE with 100
further rows.

**Cause.** change_in_lots in session/src/lots.rs checks RESTRICT before merge in change.rs has made the insertions.

**Fix.** None yet.

**Test.** `bugs/long/wrong/merge_in_lots_ignores_restrict.py`, which is expected to fail.

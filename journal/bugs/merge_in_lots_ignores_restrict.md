# A large MERGE commits though it takes away a key that ON DELETE RESTRICT protects

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Known from journal/bugs/merge_ignores_restrict.md. The MERGE deletes account 0, and inserts another account 0 and a child of it. PostgreSQL
gives 23503, and so do we for a small source. With 500,000 more rows, which change nothing that the key reads, it succeeds. Control: the same MERGE with 100
further rows.

**Cause.** Five kinds of write each called the constraints, and a change in lots checked `RESTRICT` before a `MERGE` had made its insertions.

**Fix.** Every write fills a [draft](../drafts.md), and only its check, which comes last, gives the rows to the transaction.

**Test.** `limits::a_change_in_lots_keeps_restrict_and_returns_its_rows` in `session`.

**Cost.** Under `RESTRICT`, the rows of the lots stay in memory while the other constraints are checked.

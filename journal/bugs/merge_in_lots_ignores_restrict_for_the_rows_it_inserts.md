# A large MERGE deletes a key under ON DELETE RESTRICT, though a row that it inserts refers to that key

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A small one is refused.

**Cause.** Five kinds of write each called the constraints, and a change in lots checked `RESTRICT` before a `MERGE` had made its insertions.

**Fix.** Every write fills a [draft](../drafts.md), and only its check, which comes last, gives the rows to the transaction.

**Test.** `limits::a_change_in_lots_keeps_restrict_and_returns_its_rows` in `session`.

**Cost.** Under `RESTRICT`, the rows of the lots stay in memory while the other constraints are checked.

# Once a table has a thousand captures, no `REVOKE` on it can commit, and the analyst who made them goes on reading

State: open
Class: security
Found by: a tester (a model) of the design

**How it showed.** An analyst with only `SELECT` made 1,000 clones. The `REVOKE` got `53400`, "the catalog cannot change 1002 names at once".

**Cause.** `announce_to_captures` in `tables/src/commit.rs` rewrites each of the table's pins in that one commit. Nothing bounds their number.

**Fix.** None yet. Rewrite no pins for a grant, or refuse the capture that would make that commit too large.

**Way round.** Drop some of the captures first.

**Test.** `bugs/open/security/many_captures_block_a_revoke.py`.

**Cost.** None.

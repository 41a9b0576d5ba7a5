# A transaction that renames a view brings it back, though it has been dropped meanwhile

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** Both committed, and a role whose right had been revoked read through the view under its new name.

**Cause.** Two may drop one view, and any removal of a view's name was taken for a drop.

**Fix.** It is a drop only if the transaction gives the view no other name.

**Test.** `a_view_that_was_dropped_cannot_be_renamed` in `session/tests/it/overlaps.rs`.

**Cost.** None.

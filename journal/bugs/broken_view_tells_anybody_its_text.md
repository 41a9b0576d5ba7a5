# The error of a broken view gives its whole text to a user who has no privilege on it

State: mended
Class: security
Found by: a tester (a model) of the operator's tools

**How it showed.** The hint of a `42703` had the view's query, with its constants.

**Cause.** Views are written out before rights are checked, and the hint quoted the query.

**Fix.** The hint tells where the text is, and `pg_views` gives it only to those who may see the view.

**Test.** `a_broken_view_keeps_its_text_to_itself` in `whatif/tests/it/revocations.rs`.

**Cost.** None.

# RETURNING gets 0A000 beside row_number(), DISTINCT ON or an ordered string_agg, if their table merely has a column of plain numeric

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** as in the first script. `is_steady` (algebra/src/stage/copies.rs) takes any column of a type with synonyms under such a window for unsteady, also one
that nothing reads, and `change` in session/src/change.rs then refuses.

**Fix.** None yet.

**Test.** `bugs/open/refused/returning_is_refused_beside_an_unread_numeric.py`, which is expected to fail.

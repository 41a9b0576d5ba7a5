# A view is refused after a reload of a table that its scenario does not change

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** A view's question has a named scenario and names a table that the scenario does not change. Once another table has taken that name, the view gets `42P09`.

**Cause.** For the tables that the question names, `restore_in_questions` in `tables/src/questions.rs` does not look into the scenario.

**Fix.** [Identities](../identities.md). A scenario's own names are matched to what is read, and the view need not know of them.

**Test.** `golden/stored_names_keep_their_meaning.slt`.

**Cost.** None of its own.

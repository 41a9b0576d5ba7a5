# A reader of a filtered view sees the rows that it hides, by a scenario on the table that the filter's function reads

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** With the filter written as a subquery she gets 42501. With the same words in a function she gets the board's pay.

**Cause.** `Check::lent_by` (crates/session/src/access/needs.rs) passes over a view's functions, so what they read never makes it `varied`.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). A view is varied if any use below it is, and its functions and their tables are such uses.

**Test.** `random_rights.rs` (`a_statement_is_allowed_just_if_each_of_its_uses_is`), under a scenario on a random table.

**Cost.** Such a scenario takes the asker's own rights on what the view reads, as it always did with a subquery.

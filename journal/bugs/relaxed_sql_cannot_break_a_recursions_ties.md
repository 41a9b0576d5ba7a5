# WHY NOT explains a row of a recursion under a LIMIT or row_number(), and relaxed_sql does not give that row on PostgreSQL

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Known from journal/recursion.md. We take the rows of one round by their values, and PostgreSQL as its join gives them. The SQL numbers the
recursion's rows as they come. Control: an ORDER BY before the LIMIT.

**Cause.** order_of_recursion in language/src/build/inherit.rs leaves a row's partners tied, and relaxable/numbering.rs has no way to write the round.

**Fix.** Relaxed SQL sorts the seed and the step by the recursion's columns that break our ties (`relaxable/rounds.rs`), so each round comes in our order.

**Test.** `relaxed_sql_gives_its_row_in_postgresql` in `random_forms.rs`.

**Cost.** None. It does not reach [a recursion whose seed has an order](relaxed_sql_leaves_the_partners_of_a_sorted_seed_tied.md).

# A WHERE on a recursion's key hides the errors of all other keys, also under MATERIALIZED

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So does reading a materialised query from a step. Account 2 divides by zero. Asked for account 1, PostgreSQL gives 22012, and we give rows.
Control: a condition on another column.

**Cause.** Binder::cte in language/src/bind/cte.rs notes no whole part for a query that reads itself, and Recursion::on_seed in algebra/src/recursion/mod.rs
moves the condition to the seed.

**Fix.** None yet.

**Test.** `bugs/open/wrong/recursion_skips_the_errors_of_other_keys.py`, which is expected to fail.

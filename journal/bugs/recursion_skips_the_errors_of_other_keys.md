# A WHERE on a recursion's key hides the errors of all other keys, also under MATERIALIZED

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So does reading a materialised query from a step. Account 2 divides by zero. Asked for account 1, PostgreSQL gives 22012, and we give rows.
Control: a condition on another column.

**Cause.** Binder::cte in language/src/bind/cte.rs notes no whole part for a query that reads itself, and Recursion::on_seed in algebra/src/recursion/mod.rs
moves the condition to the seed.

**Fix.** A recursion is a whole part. It gets a [check](../side-checks.md#recursions) if a condition may take partitions from its seed, and so do the whole parts of its step.

**Test.** `dialect/whole_parts.sql`, and `what_postgresql_computes_whole_fails_here_too` in `random_forms.rs`.

**Cost.** A query for one key of a recursion that can fail computes all keys, as PostgreSQL does. A condition on a capture's rows still reads only its own. Under a `LIMIT` without a sort there is no check, since such a recursion need not end.

# CASE and WHERE did not keep a row from what a subquery in FROM computes

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT CASE WHEN z <> 0 THEN q END FROM (SELECT z, (SELECT … WHERE id = 30 / z) AS q FROM c) s` divided by zero. So did `SELECT q … WHERE z <> 0`, and even a plain `30 / z AS q` under `WHERE k IN (SELECT …)`, on the padded side of a left join, or inside a guarded subquery. PostgreSQL pulls the inner select list up, and answers.

**Cause.** The inner query had joined its subquery before the guard was seen, and `build/pull_up.rs` moves only expressions.

**Fix.** A column that can fail keeps its recipe (`build/recipe.rs`), and the outer query follows that again behind its own guards and conditions. The first computation is pruned. A value is also no longer pulled above a left join if a part of it could fail on the padded row. What remains is in `subquery_in_from_fails_on_a_row_dropped_later`.

**Test.** `dialect/subqueries.sql`.

**Cost.** Such a subquery is planned once for each guarded use. Recipes are no longer followed once a statement has copied 5,000 parts. The plan that a capture with `WHY NOT` stores is larger. See also `recipes_make_a_plan_too_large`.

# More rare requests fail where PostgreSQL answers

State: open
Class: refused
Found by: a developer, and a tester of the fixes

**How it shows, and why.**

| Request | Here | Cause, and why it is open |
|---|---|---|
| A `SELECT` with neither columns nor `FROM` after `WITH …`, `AS` or `INSERT INTO t` | `42601`. Write `SELECT 1`, or put it in parentheses. | It is found by its tokens, and there the word may be an alias. |
| A portal between two fetches, for which only other nodes compute | Neither a cancel nor `statement_timeout` stops it before the next fetch. `pg_terminate_backend` does. | Only the session's node knows that it rests. This one is known from the code, and is not in the script. |

**What was tried.** Their commoner kin [were](regclass_as_text_is_a_number.md) [mended](catalog_queries_newly_refused.md). So were [three wrong values](three_small_wrong_values.md). For these no fix was built.

**Test.** `bugs/open/refused/more_small_differences_from_postgresql.py`.

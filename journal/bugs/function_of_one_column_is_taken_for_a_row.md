# jsonb_agg over a function that RETURNS TABLE with one column makes objects, where PostgreSQL makes plain values

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So does alias.* of any function of one column. [{"net": 9}] for [9]. Control: RETURNS SETOF.

**Cause.** json_argument and whole_row in language/src/bind/nested.rs take every relation for a row. In PostgreSQL a function of one column is that value.

**Fix.** None yet.

**Test.** `bugs/open/wrong/function_of_one_column_is_taken_for_a_row.py`, which is expected to fail.

# jsonb_agg over a function that RETURNS TABLE with one column makes objects, where PostgreSQL makes plain values

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `jsonb_agg(n)` over a function that `RETURNS TABLE (net integer)` gave `[{"net": 9}]` for `[9]`, and so did `e.*` of any function of one column. The reverse was wrong too: `jsonb_to_record(…) r (n integer)` gave a plain value for a record.

**Cause.** json_argument and whole_row in language/src/bind/nested.rs take every relation for a row. In PostgreSQL a function of one column is that value.

**Fix.** Every function of one column in `FROM` is a scalar, whose name and whose `*` are that value. `json[b]_to_record[set]` is none, since it returns records.

**Test.** `a_function_of_one_column_is_that_value` in `whatif/tests/it/function_bodies.rs`.

**Cost.** None.

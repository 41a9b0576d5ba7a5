# A few subqueries still fail on a row that PostgreSQL never computes them for

State: open
Class: refused
Found by: random queries

**How it showed.** In random statements, after the fixes of `subquery_in_from_fails_on_a_row_dropped_later`, `nested_source_fails_on_other_keys` and `one_time_test_comes_after_a_subquery`. The outer condition is on a computed group key of plain `numeric`.
Or the correlation compares a constant of the inner select list. Or an `IN` compares the very value that fails, inside a union or an outer join. Or a false one-time test stands outside a union, a limit or a join that has the subquery.
Or the subquery is a one-time test in a part that PostgreSQL never begins, such as the other side of an empty join or a branch after a limit is reached.

**Cause.** A sieve needs a column of the rows and does not pass an earlier one, and a one-time test moves only within its own query.

**Fix.** None yet. Those fixes, and [one for stored keys of plain `numeric`](condition_on_a_numeric_key_spares_no_row.md), were the attempts, and mend the other shapes. The outcome is an error, and never other rows.

**Test.** `bugs/open/refused/rare_subqueries_fail_on_unneeded_rows.py`.

**Cost.** None.

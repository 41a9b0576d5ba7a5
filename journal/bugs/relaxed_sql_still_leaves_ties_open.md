# An explanation does not hold in PostgreSQL where relaxed SQL cannot name the order of a window's ties

State: open
Class: wrong

**How it showed.** We explain a row with `n = 27`, and PostgreSQL numbers it 7. The window reads a sorted subquery that is
in a join in parentheses, on the right of a `RIGHT JOIN`, or under a `*` with two columns of one name; or its ties are
broken by another window's result.

**Cause.** `language/src/bind/peers.rs` ends the order that it writes out at the first key without a name.

**Fix.** None yet. `explanation_fails_on_rerun_with_tied_window` and
`explanation_fails_where_a_window_inherits_a_hidden_order` name the keys of the other shapes, and do not reach these.

**Test.** `bugs/open/wrong/relaxed_sql_still_leaves_ties_open.py`.

**Cost.** None.

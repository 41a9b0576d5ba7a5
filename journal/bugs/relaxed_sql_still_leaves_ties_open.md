# An explanation did not hold in PostgreSQL where relaxed SQL could not name the order of a window's ties

State: mended
Class: wrong
Found by: not recorded

**How it showed.** We explain a row with `n = 27`, and PostgreSQL numbers it 7. The window reads a sorted subquery that is
in a join in parentheses, on the right of a `RIGHT JOIN`, or under a `*` with two columns of one name; or its ties are
broken by another window's result.

**Cause.** `language/src/bind/peers.rs` ends the order that it writes out at the first key without a name.

**Fix.** Relaxed SQL numbers the rows of whichever item of `FROM` gives the order (`language/src/bind/items.rs`), and renames
columns that share a name. That also serves `DISTINCT ON`, a limit or a subquery that has its order through a join, and the
order of `VALUES`, a series or `UNION ALL`, which were all left open. Where a `SELECT` has several windows, we now order alike
rows by their place in the earlier window, not by its result, and relaxed SQL ends each order with the rows' numbers or their group's keys.
A window without `ORDER BY` gets one, and the whole partition for its frame, since PostgreSQL gives it the order of whichever it sorted for last.
What is left is in `relaxed_sql_numbers_rows_too_coarsely`.

**Test.** `an_inherited_order_is_named_wherever_it_comes_from` and `two_windows_take_alike_rows_in_one_order` in
`crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** Such relaxed SQL is longer. A window with `lag` or the like computes a `row_number` too if another follows. Rows
that are alike may be paired otherwise with the results of two windows than before.

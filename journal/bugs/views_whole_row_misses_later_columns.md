# A view of `to_jsonb(t)` lacks a column that is added to t, and keeps a renamed column's old key

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Writer::as_bound` (crates/tables/src/write_out.rs) puts a subquery with the columns of then in the table's place, and a whole row is taken from
that.

**Fix.** None yet.

**Test.** `bugs/open/wrong/views_whole_row_misses_later_columns.py`, which is expected to fail.

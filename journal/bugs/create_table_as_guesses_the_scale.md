# CREATE TABLE AS lost a column's declared scale, so later writes were not rounded

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** A cast to `numeric(8,2)` was missed after a `*`, and in a subquery, a `WITH` or a view.

**Cause.** The declared type was guessed from the syntax of the outermost select list.

**Fix.** `bind/declared.rs` carries it with each column by PostgreSQL's rules, through captures too.

**Test.** `golden/declared_types_of_a_new_table.slt`.

**Cost.** A capture has a new field, `declared`, which is safe to lose. Columns of a capture of 0.2 count as plain numerics until it is refreshed.

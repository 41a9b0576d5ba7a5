# WHY NOT named a condition on now() or current_date, but left it in relaxed_sql

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The relaxed query lacked the row. A column named `now` lost its name.

**Cause.** The call was replaced by a literal without a position, by which conjuncts are known, and without an alias.

**Fix.** The literal has the position of the call, and a column that is named after something replaced gets that name as
an alias. Every relaxed query is now parsed and bound, and must have the columns of the capture, before it is returned.

**Test.** `the_present_and_quotes_are_written_out` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** Each `WHY NOT` binds the capture's query again, which also mends captures of 0.2, and binds each relaxed
query.

# An UPDATE or DELETE failed on a row of another table that none of its own rows asked for

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `UPDATE empty SET z = (SELECT sum(1 / q) FROM o)` divided by zero, and `UPDATE t … FROM (SELECT id, note::integer …) n` failed on a note that matched no row.

**Cause.** `edits/src/inline.rs` reads a join's other side by itself, where no gate can see the changed table.

**Fix.** If that fails on its data, the statement's whole plan is run.

**Test.** `golden/change_with_a_row_that_nothing_asks_for.slt`.

**Cost.** A change that truly fails in that way runs twice. One with `EXISTS` or `IN` may now succeed where PostgreSQL's plan, a semi join, meets the row that nothing asks for.

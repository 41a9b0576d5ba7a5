# jsonb_to_record gives rows though a field is bad: under a LIMIT, on the right of a left join, and in a recursion's step

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In part known, from journal/bugs/to_recordset_skips_values_that_fail.md. Rows, where every plan of PostgreSQL's gives 22P02. The first LIMIT
is above a sort, and the second is never reached. Control: the plain query.

**Cause.** algebra/src/side_checks/search.rs makes no check for a part that a limit may stop or that an outer join pads, and does not look into a step.

**Fix.** A held check is due under a sort that takes all rows. A limit counts only the rows whose whole parts do not fail, since PostgreSQL does not get past such a row. A left join is taken to be left out only if its side may be known to be distinct. A step is [searched](../side-checks.md#recursions) over the rows of its recursion.

**Test.** `dialect/whole_parts.sql`, and `what_postgresql_computes_whole_fails_here_too` in `random_forms.rs`.

**Cost.** A check in a step runs the recursion once more. A step that groups, ranks or limits its last round, or reads an outer row, is still not searched.

# jsonb_to_record gives rows though a field is bad: under a LIMIT, on the right of a left join, and in a recursion's step

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In part known, from journal/bugs/to_recordset_skips_values_that_fail.md. Rows, where every plan of PostgreSQL's gives 22P02. The first LIMIT
is above a sort, and the second is never reached. Control: the plain query.

**Cause.** algebra/src/side_checks/search.rs makes no check for a part that a limit may stop or that an outer join pads, and does not look into a step.

**Fix.** None yet.

**Test.** `bugs/open/wrong/to_record_is_unchecked_under_a_limit_or_in_a_step.py`, which is expected to fail.

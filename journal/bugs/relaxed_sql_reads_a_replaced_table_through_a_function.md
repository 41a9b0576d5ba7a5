# After a table is renamed and replaced, relaxed_sql reads the new one through a function with a quoted body, and lacks the row

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A lead in journal/leads.md. The explanation has the fee 20, and its SQL gives 99, here as on PostgreSQL. Two columns that swap names do the
same. Control: the table is left as it is.

**Cause.** with_plain_calls in capture/src/why_not/written.rs compares the definitions' texts with those captured, and not what their names stand for.

**Fix.** None yet.

**Test.** `bugs/open/wrong/relaxed_sql_reads_a_replaced_table_through_a_function.py`, which is expected to fail.

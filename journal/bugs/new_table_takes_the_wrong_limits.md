# CREATE TABLE AS over a function of a set gives a column the limit of the function's source

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So later rows are rounded without a word. The function returns a plain numeric, read from a numeric(6,2). 0.004 is then stored as 0.00, and
PostgreSQL keeps it. Control: the table is made from the source itself, where both round.

**Cause.** rows_of in language/src/bind/inline.rs hands on the body's own columns, which keep their entries in bind/declared.rs.

**Fix.** None yet.

**Test.** `bugs/open/wrong/new_table_takes_the_wrong_limits.py`, which is expected to fail.

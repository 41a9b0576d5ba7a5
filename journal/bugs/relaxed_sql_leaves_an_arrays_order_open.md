# relaxed_sql does not give its row on PostgreSQL if the query has ARRAY(SELECT …): the members come in another order

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The row has {3,9}, and its SQL gives {9,3}. Control: the same with array_agg.

**Cause.** array_of_rows in language/src/bind/gather.rs notes no tie breakers for relaxable/ties.rs.

**Fix.** None yet.

**Test.** `bugs/open/wrong/relaxed_sql_leaves_an_arrays_order_open.py`, which is expected to fail.

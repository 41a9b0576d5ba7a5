# relaxed_sql does not give its row on PostgreSQL if the query has ARRAY(SELECT …): the members come in another order

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The row has {3,9}, and its SQL gives {9,3}. Control: the same with array_agg.

**Cause.** array_of_rows in language/src/bind/gather.rs notes no tie breakers for relaxable/ties.rs.

**Fix.** The query of an `ARRAY(…)` is sorted by its column if it has no order, and by that column's text if it is `json`. One that inherits an order has the ties in its branches and joins spelled out, as under `array_agg`.

**Test.** `relaxed_sql_gives_its_row_in_postgresql` in `random_forms.rs`.

**Cost.** None.

# A scenario that halves the price of calls during a promotion is refused if it has five million calls, and its dates come from a table of one row

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** 53200 on a node of 3 GiB, with a hint about distribution keys. More memory would meet the limit of four million rows. A promotion of one day
is answered, in 0.7 s. With the dates written out either takes about 0.1 s.

**Cause.** crates/edits/src/inline.rs, `by_distinct_rows`. A join that is not on equal keys "is run whole, on each distinct combination of the values that it
reads from the changed table", so the statement holds the timestamps of all calls that match, and not the promotion.

**Fix.** None yet.

**Test.** `bugs/long/refused/promotion_from_a_table_of_one_row_is_refused.py`, which is expected to fail.

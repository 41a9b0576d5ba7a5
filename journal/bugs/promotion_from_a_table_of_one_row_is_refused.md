# A scenario that halves the price of calls during a promotion is refused if it has five million calls, and its dates come from a table of one row

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** 53200 on a node of 3 GiB, with a hint about distribution keys. More memory would meet the limit of four million rows. A promotion of one day
is answered, in 0.7 s. With the dates written out either takes about 0.1 s.

**Cause.** crates/edits/src/inline.rs, `by_distinct_rows`. A join that is not on equal keys "is run whole, on each distinct combination of the values that it
reads from the changed table", so the statement holds the timestamps of all calls that match, and not the promotion.

**Fix.** The other table's rows are dealt into layers, in which a row has one candidate each, and the join's conditions are written out for each layer (`edits/src/layers.rs`).

**Test.** `a_join_by_a_period_holds_the_other_tables_rows`.

**Cost.** A row with several partners now takes the least partner, as under equal keys, and no longer the least new values. The old way, and so the refusal, remains for over 1,000 candidates, for several under a condition that can fail, and for a subquery that gives a value.

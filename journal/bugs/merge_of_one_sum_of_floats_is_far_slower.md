# A MERGE of two clauses whose source is one sum of five million different floats takes many times as long as the same sum twice in plain queries

State: open
Class: slow
Found by: a tester of the fixes of orders and side checks (a model)

**How it showed.** Control: the same MERGE with one clause.

**Cause.** language/src/build/repeatable.rs counts equal terms in a group each, and sorts the different ones twice, in each of the MERGE's plans.

**Fix.** None yet.

**Test.** `bugs/long/slow/merge_of_one_sum_of_floats_is_far_slower.py`, which is expected to fail.

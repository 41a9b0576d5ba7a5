# WHY NOT gets 0A000 for any capture that has a json column and a LIMIT or DISTINCT ON, such as the top ten with json_agg of their lines

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** Control: the same with jsonb.

**Cause.** break_ties in language/src/relaxable/ties.rs sorts by the number of every column, and json has no order. gather.rs casts its pieces to text for that.

**Fix.** None yet.

**Test.** `bugs/open/refused/why_not_refuses_a_json_column_under_a_limit.py`, which is expected to fail.

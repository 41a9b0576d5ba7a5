# A MERGE whose clauses cover every source row inserts thousands of customers twice, and thousands not at all

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** On three nodes, `MERGE 200191` for 200,000 customers, of whom 185,291 get a row. Exception 12 lets a sum vary, not a row vanish.

**Cause.** `Binder::merge` (language/src/bind/merge.rs) makes one plan for the matches and one for each WHEN NOT MATCHED, and `merge` in session/src/change.rs
runs each by itself. A sum of floats comes out otherwise in each. Nothing makes them `repeatable`, as it does a WITH query that is used twice, or asks whether
they are `is_steady`, as RETURNING does.

**Fix.** None yet.

**Test.** `bugs/long/wrong/merge_loses_rows_of_a_source_that_sums_floats.py`, which is expected to fail.

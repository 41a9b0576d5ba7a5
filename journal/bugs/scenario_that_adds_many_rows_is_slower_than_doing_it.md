# A declared scenario of 10% more traffic takes seconds: over ten times as long as really inserting the rows and running the query

State: open
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** INSERT INTO calls SELECT … of 200,000 rows takes 3 to 5 s on three nodes, each time. BEGIN, the same INSERT, the query and ROLLBACK take 0.2
to 0.35 s. It takes 1.7 s with no constraint, and a CHECK and a key each add about 0.6 s. 500,000 rows get 53200 on nodes of 2.5 GB.

**Cause.** the subquery's rows are fetched to one node and written into the plan as constants (crates/edits/src/inline.rs, `Edit::Insert { rows }`). That plan
is bound, optimised and sent to every node for the answer, and again for each check. EXPLAIN ANALYZE: 1.8 s "to bind, check and plan", and 600,000 rows changed
for 200,000.

**Fix.** In part. Over 4,096 rows are a series of places and a lookup for each column (`algebra::build::listed`), so that copies of a plan share them. On one core the script's scenario takes 1.9 s, and doing it 0.57.
What is left has not been profiled. By reading: `Edit::Insert` holds single values, which are turned into vectors for the admission, the answer and each side of a check, and each lookup travels with its own copy of the places, as single values.

**Test.** `bugs/long/slow/scenario_that_adds_many_rows_is_slower_than_doing_it.py`, which is expected to fail.

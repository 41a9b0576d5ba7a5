# INSERT … VALUES … ON CONFLICT DO UPDATE … RETURNING gives its rows in another order than VALUES, and in a different one from run to run

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `insert` in session/src/upsert.rs returns the updated rows, in the order of a hash map and a join, and then the new ones.

**Fix.** None yet.

**Test.** `bugs/open/wrong/upsert_returns_its_rows_out_of_order.py`, which is expected to fail.

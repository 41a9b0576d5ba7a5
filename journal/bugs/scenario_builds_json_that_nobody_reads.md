# If a capture of invoices has their lines as JSON, the sum of its totals under a price cut takes 14 to 20 times its rerun

State: mended
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** 1 to 2 s each time, for a rerun of 0.1 s. The SELECT reads only `total`. Without the JSON column the scenario takes 0.002 s.

**Cause.** a circuit (crates/circuit) computes every column of the capture, read or not. EXPLAIN ANALYZE has 1.6 s in the part that runs jsonb_build_object for
225,000 rows, on one node. A rerun drops the unread column, and spreads the rest.

**Fix.** A `SELECT` that leaves a dear column unread gets the circuits of a residual without it (`capture/src/levels/unread.rs`). A scan has always dropped such a column, and its errors. [The decision](../no-dearer-than-a-rerun.md) has the figures.

**Test.** `a_dear_column_is_computed_only_for_a_select_that_reads_it`.

**Cost.** A further circuit, and a scan for the first such `SELECT`. A capture whose `ORDER BY` is not of groups still computes all its columns, to break ties.

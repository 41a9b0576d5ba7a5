# Constraints made declared scenarios need the capture's dropped table

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** Once the table was dropped, `rate * 1.1` under `CHECK (rate >= cost)`, and any `INSERT` under a primary key, got `WI001`.

**Cause.** The variables had only the columns that classes read, so the check needed the pinned version, which goes with its table.

**Fix.** A capture also keeps the columns that a constraint compares after some declared statement (`constraints/src/declared.rs`). They are a further table of variables, so that validations still read the shorter one.

**Test.** `golden/constraints_at_their_edges.slt`.

**Cost.** A copy of those columns. Where they are long the capture borrows the table's files, which then outlast a `DROP TABLE`. `EXPLAIN CREATE CAPTURE` does not count the copy.

# A new column in a linked table stopped scenarios

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** After `ALTER TABLE plans ADD note text`, a scenario that added a plan and moved customers to it got `WI001`. The capture did not read `plans`.

**Cause.** A statement on a linked table is bound to today's columns, and was refused unless the pinned version had just those.

**Fix.** The edit is carried over to the pinned version by its columns' ids (`constraints/src/carry.rs`). What it writes to newer columns is left out.

**Test.** `golden/constraints_at_their_edges.slt`.

**Cost.** A statement that picks rows by a newer column, or computes in a type that has changed, still gets `WI001` if a foreign key depends on it.

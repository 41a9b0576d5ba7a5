# While a named scenario is being replaced, a node can answer the old way after another has shown the new

State: open
Class: wrong

**How it showed.** Seed 9507 of `bugs/history.py`. One node answered by the new scenario before its `CREATE OR REPLACE`
was acknowledged. 34 ms later a node that was cut off from the writer answered by the old.

**Cause.** By reading: a node asks the catalog before it answers for a name that is being changed, but only for the
names that the query mentions. Those that its scenario brings are not among them.

**Fix.** None yet. Once the write is acknowledged, every node has it.

**Test.** That seed, which does not replay exactly. There is no script.

**Cost.** None.

# A named scenario that broke a foreign key got a figure

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** It moved some customers off a plan, and deleted the plan. Typed, that got `23503`. Named, it got a figure in which a customer was on the deleted plan.

**Cause.** A named scenario's statement on a table that nothing reads was passed over, even if a foreign key joined that table to one that is read.

**Fix.** A statement on such a linked table runs, whatever brought it. Only one on a child that the asker may not read is still passed over, since it cannot leave a row of the answer without its parent.

**Test.** `golden/constraints_at_their_edges.slt`.

**Cost.** A named scenario that changes the parent of what is asked needs `SELECT` on that parent, as a typed one does.

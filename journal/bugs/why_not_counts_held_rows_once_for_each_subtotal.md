# `WHY NOT` counted held rows once for each subtotal

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** Under `ROLLUP`, a filter was said to have held back four rows of a table of three.

**Cause.** The counts of all matching rows were added up, and a subtotal has the same source rows again.

**Fix.** Where several rows of a query with subtotals match, the detail gives its examples and no count. An outer aggregate that itself adds subtotals to their details still counts both.

**Test.** `golden/why_not_says_only_what_holds.slt`.

**Cost.** That count.

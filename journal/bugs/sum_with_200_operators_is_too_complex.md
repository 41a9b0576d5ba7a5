# A sum with 200 operators was refused for having more than 200

State: mended
Class: refused
Found by: a tester (a model) of the manual

**How it showed.** It got `54001`. One with 199 was answered.

**Cause.** The innermost operand counted as a level.

**Fix.** It does not.

**Test.** `golden/two_hundred_operators.slt`.

**Cost.** None.

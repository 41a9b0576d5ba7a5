# SHOW POLYNOMIAL failed on a guarded division, and printed baseline numbers for variables

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `100 / fee … WHERE fee > 0` got `22012`. Under `ROLLUP`, `ORDER BY`, a union or an inner aggregate,
terms were constants.

**Cause.** A filter was taken away to be printed, and what it guarded was still computed. Spelling stopped at most
operators.

**Fix.** What can fail is computed only where the filters would have let it. Every operator is spelled through: an inner
aggregate by its terms, a union branch by branch.

**Test.** `crates/whatif/tests/golden/polynomials_are_spelled.slt`.

**Cost.** A cell with an inner aggregate has a line for each of the inner terms.

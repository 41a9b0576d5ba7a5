# CREATE OR REPLACE FUNCTION f(varchar) replaces f(text), and DROP FUNCTION IF EXISTS f(varchar) drops it

State: mended
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** In PostgreSQL they are two functions.

**Cause.** `identity` (crates/language/src/function.rs) names a function by types in which `varchar` is `text`.

**Fix.** A signature records which of its texts are `varchar`s, in arrays too, and the function's name has that. A call chooses between the two as PostgreSQL does.

0.6 did not record it, so nothing tells whether its `f(text)` was written as `f(varchar)`. To take it for a `text` would break every script that replaces its `f(varchar)` at each start: that would make a second function, and the
views would keep the old one. So such a function answers to either spelling, as it did, until `CREATE OR REPLACE` tells which it is. It keeps its id, so views follow it, and a named scenario finds it under its new name.
A heading that 0.6 wrote into a capture has the same doubt, so new ones say `EXACT`, and no old capture gets another plan.

**Test.** `golden/varchar_overloads.slt`. `formats/billing.slt` replaces a `varchar` function of 0.6.

**Cost.** With both overloads, an argument that is not known to be either gets `42725`: a column of an old table, or of arrays. A `text` function of 0.6 can still be replaced or dropped by a statement on `varchar`, until it is made again.

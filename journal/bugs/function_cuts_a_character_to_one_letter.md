# A function cuts a `character` to one letter

State: mended
Class: wrong
Found by: a tester (a model) of the new types and functions

**How it showed.** With an argument of type `char(2)`, `is_home('DE')` was false. So it was for results. `relaxed_sql` cut a parameter of that type too, and `WHY NOT` was then refused or gave another query. It was never released.

**Cause.** The type was written by its name, and `character` alone has a length of 1.

**Fix.** A function's types have no limits, however they are written. A cast or a default that is written out says `bpchar`.

**Test.** `golden/functions_of_characters.slt`.

**Cost.** None.

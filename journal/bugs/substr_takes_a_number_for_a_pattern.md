# `substr(text, $1)` with 3 looked for the pattern "3"

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** It gave NULL or a digit.

**Cause.** `substr` and `substring` were one function, and only the latter has a form with a pattern.

**Fix.** `substr` takes only integers.

**Test.** `dialect/scalars.sql`, and `protocol::a_parameter_keeps_the_type_of_its_first_use`.

**Cost.** None.

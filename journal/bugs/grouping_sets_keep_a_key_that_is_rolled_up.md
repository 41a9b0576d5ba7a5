# A row of totals kept a key's value where it should have had NULL

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** With two output columns of one expression, and with a quoted label under `UNION`.

**Cause.** Keys were told apart by value, and a literal was computed again for the union.

**Fix.** A key knows its output column, and a key of several sets is no longer a literal.

**Test.** `dialect/groupings.sql`.

**Cost.** None.

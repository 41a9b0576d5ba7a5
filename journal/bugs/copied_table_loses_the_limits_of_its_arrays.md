# `CREATE TABLE AS` lost the limits of arrays

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A `numeric(6,2)[]` became a `numeric[]`, so `{1.256}` was stored unrounded.

**Cause.** A new table took limits only for numerics and strings, and no subscript, `ARRAY[…]` or record declared one.

**Fix.** Arrays take theirs too, and [those kinds of column declare them](new_table_takes_the_wrong_limits.md).

**Test.** `definitions::a_new_table_has_the_limits_that_its_columns_declare` in `session`.

**Cost.** None.

# A group key that is an `AND` or an `OR` was not found

State: mended
Class: refused
Found by: the fuzzer

**How it showed.** `GROUP BY a AND b HAVING a AND b` got `42803`, as did `x OR (a OR b)` beside the key `a OR b`. The fuzzer found it, with `--wide` and seed 8100033.

**Cause.** Conditions were split into their operands before the keys were looked for.

**Fix.** Operands that make up a key are put together again. With several grouping sets they are not, since PostgreSQL then reads columns that are no keys, from any row.

**Test.** `dialect/groupings.sql` and `golden/texts_that_are_easily_misread.slt`.

**Cost.** `x AND a AND b` is answered too, which PostgreSQL refuses. With `WHY NOT`, such a `HAVING` gets `0A000`.

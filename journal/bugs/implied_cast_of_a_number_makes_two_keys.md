# Of a numeric, `fee + 2` and `fee + 2::numeric` were two keys of grouping sets

State: mended
Class: wrong
Found by: not recorded

**How it showed.** Under `GROUP BY GROUPING SETS (fee + 2, fee + 2::numeric)` each set gave NULL for the other's column.
PostgreSQL has one key, and gives both columns in both sets.

**Cause.** PostgreSQL casts the `2` itself, and takes a cast that is implied for one that is written. We need no cast
there, so the two are bound differently.

**Fix.** Two keys that PostgreSQL plans alike, and whose texts differ in such casts, are [refused as
twins](one_key_is_listed_in_two_spellings.md).

**Test.** `crates/whatif/tests/golden/keys_that_only_look_alike.slt`.

**Cost.** Such a query gets `0A000`, and a stored capture of one `WI001`. So does one that has both keys in every set, as in
`GROUP BY fee + 2, fee + 2::numeric, ROLLUP (k)`, which version 0.2.2 answered rightly. Since [a later fix](quoted_number_makes_a_twin_key.md) the plain cases are one key, and are answered.

# Two keys of a `ROLLUP` become one if their parameters are equal

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** In `ROLLUP (seconds / $1, seconds / $2)` with 60 and 60, the subtotals had a value for the second
key, where PostgreSQL has NULL.

**Cause.** Placeholders become literals before the keys are compared.

**Fix.** Among grouping sets, calls that are bound alike from different placeholders are different spellings, and are
marked as `k % 2` and `mod(k, 2)` are (`language/src/bind/spelling.rs`). Two keys that read no column, and differ only
in placeholders with equal values, are refused as twins.
The marks do not count where keys are looked for as they are planned, since PostgreSQL plans with the values.

**Test.** `parameters::keys_with_different_parameters_are_different_keys`, against PostgreSQL.

**Cost.** `SELECT s / $1 … GROUP BY ROLLUP (s / $2)` gets `42803` also when the two are equal, as in PostgreSQL.

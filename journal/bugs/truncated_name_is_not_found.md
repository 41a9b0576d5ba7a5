# A long name was not found among `COMPARE`'s columns, nor in `pg_catalog`

State: mended
Class: wrong
Found by: not recorded

**How it showed.** After `CREATE TABLE` with a name of over 63 bytes, `information_schema.tables` had no row `WHERE table_name =` that name. A column such as `…_difference`, which `COMPARE` had made longer than that,
got `42703`. Both came with the fix of `long_names_are_not_truncated`, and were in no release.

**Cause.** A quoted literal was not truncated, and a name that `COMPARE` makes is not.

**Fix.** On `pg_catalog`, `=` and `IN` of a name's column and a long literal also look for its first 63 bytes. A name that no column has finds the column whose name is truncated to it.

**Test.** `golden/long_names_are_truncated.slt`.

**Cost.** `COMPARE`'s columns for a name of 62 or 63 bytes are truncated alike, and get `42702` if a query around it names one.

# An array on `pg_catalog` was spelt in Arrow's way

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `ARRAY['a b', 'c']::text` gave `[a b, c]`, where PostgreSQL gives `{"a b",c}`. As a column, the array had its braces, but no quotes.

**Cause.** The cast was Arrow's, and our own text of an array quoted no member.

**Fix.** A cast to text and `concat` use our text (`pg_catalog/spelling.rs`), which quotes as PostgreSQL does (`pg_catalog/results.rs`).

**Test.** `columns_and_arrays_on_the_catalog_are_spelt_as_in_postgres` in `whatif/tests/it/protocol.rs`.

**Cost.** None.

# A retyped `CHECK` still loses two kinds of cast

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to writes

**How it showed.** `CHECK (v <> c)` beside a `character` counts `v`'s trailing spaces once that is a `text`, where PostgreSQL goes on ignoring them. `repeat('a', n)` on a `smallint` keeps the column from becoming a `bigint`.

**Cause.** The casts are derived from the types of an expression's operands and result. An argument's type follows from neither. The cast to `bpchar` is tried, and dropped since the expression is then bound otherwise.

**Fix.** A `smallint` is cast to `integer` where the binder takes that and no `bigint`. In a comparison, a `varchar` beside a `character` is cast to that, and a
`character` beside a `text` to `text`.

**Test.** `retyped_checks::a_retyped_check_admits_the_rows_that_postgresqls_does`, over 68 pairs of a condition and a change.

**Cost.** None.

# A retyped `CHECK` still loses two kinds of cast

State: open
Class: wrong
Found by: a tester (a model) of the fixes to writes

**How it showed.** `CHECK (v <> c)` beside a `character` counts `v`'s trailing spaces once that is a `text`, where PostgreSQL goes on ignoring them. `repeat('a', n)` on a `smallint` keeps the column from becoming a `bigint`.

**Cause.** The casts are derived from the types of an expression's operands and result. An argument's type follows from neither. The cast to `bpchar` is tried, and dropped since the expression is then bound otherwise.

**Fix.** None yet for these. The casts to a wider integer in `coalesce` and to `real` in a list, which the same tester found, are written now.

**Test.** `bugs/open/wrong/retyped_check_still_loses_some_casts.py`, which is expected to fail.

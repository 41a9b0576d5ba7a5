# Any error of types is blamed on a lost column that the view never read

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** `WHERE region = 5` over such a view got `42703`, and the hint to make it again.

**Cause.** A table's lost column has no recorded type. [Its first handling](../columns-as-stored.md) took it for a text, and blamed it for every error of types.

**Fix.** The query is bound again with other types for it. If none fits, the first error stands.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** None.

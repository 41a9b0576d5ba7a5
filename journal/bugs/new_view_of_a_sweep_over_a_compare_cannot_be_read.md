# A view of a sweep whose `COMPARE` selects the input cannot be read

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** It got `55000` from the moment that it was made.

**Cause.** [Its question was described](../columns-as-stored.md) with the input as a text, which is a key. A number has three columns.

**Fix.** It is described with each type, and recorded only if the names agree.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** Such a question goes by the columns of each use.

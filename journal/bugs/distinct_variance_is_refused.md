# `variance(DISTINCT x)` was refused

State: mended
Class: refused
Found by: a reader of the documents

**How it showed.** It and `stddev` got `0A000`, though the reference offers them. And `date_trunc` with a time zone was said not to exist.

**Cause.** The distinct squares are not the squares of the distinct values.

**Fix.** The negative values and the others each have a sum of distinct squares. That `date_trunc` gets `0A000`.

**Test.** `dialect/groupings.sql` and `golden/texts_that_are_easily_misread.slt`.

**Cost.** None.

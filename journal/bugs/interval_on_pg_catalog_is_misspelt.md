# An interval on `pg_catalog` was written in ISO 8601

State: mended
Class: wrong
Found by: a reader of the documents

**How it showed.** `now() - query_start` gave the text `PT0.0003S`, and not the interval `00:00:00.0003`.

**Cause.** It was printed by Arrow, as the types that we lack are.

**Fix.** It is sent as an interval.

**Test.** `golden/texts_that_are_easily_misread.slt`.

**Cost.** None.

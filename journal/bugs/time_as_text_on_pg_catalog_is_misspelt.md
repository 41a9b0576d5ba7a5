# A time or an interval that was made a text on `pg_catalog` was misspelt

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `(now() - backend_start)::text` gave `1 days 1 hours 0 mins 0.000000 secs`, and not `1 day 01:00:00`. `backend_start::text` was in ISO 8601. So were both under `||` and `concat`.

**Cause.** DataFusion's cast prints as Arrow does.

**Fix.** Such an operand is spelt by `exact` first (`pg_catalog/spelling.rs`).

**Test.** `golden/texts_that_are_easily_misread.slt`.

**Cost.** None.

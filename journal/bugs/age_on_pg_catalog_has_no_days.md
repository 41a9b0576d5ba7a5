# The difference of two times on `pg_catalog` had no days

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `now() - backend_start` gave `25:00:00`, where PostgreSQL has `1 day 01:00:00`.

**Cause.** Arrow's duration was sent as an interval of so many microseconds.

**Fix.** Its whole days are sent as days. An interval that was written as `25 hours` stays so, as in PostgreSQL.

**Test.** `golden/texts_that_are_easily_misread.slt`.

**Cost.** None.

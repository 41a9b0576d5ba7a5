# An older capture that is in doubt cannot be read once its tables are dropped

State: open
Class: refused
Found by: a tester of the fixes

**How it showed.** Version 0.2.2 captured `sum(CASE WHEN g > 0 THEN x * 1.0 END * (10 / f))`, and its table was dropped. After the upgrade even its baseline gets `WI001`, though no row fails.
This came with [that fix](older_records_keep_their_mistakes.md). Captures that can only overflow [are answered again](everyday_older_capture_is_lost_with_its_tables.md).

**Cause.** Such terms [may skip the error of one operand](older_records_keep_their_mistakes.md) where another is NULL. They do not tell whether they did, so they are not trusted, and without the tables nothing can be rerun.

**Fix.** None was built for the rest. To answer from the terms would bring back the number in place of an error, which is what the doubt has mended. Refresh such a capture before its tables are dropped.

**Test.** `bugs/open/refused/older_capture_in_doubt_is_lost_with_its_tables.py`.

**Cost.** None.

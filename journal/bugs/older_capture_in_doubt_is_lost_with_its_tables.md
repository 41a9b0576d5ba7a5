# An older capture that is in doubt cannot be read once its tables are dropped

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** Version 0.2.2 captured `sum(CASE WHEN g > 0 THEN x * 1.0 END * (10 / f))`, and its table was dropped. After the upgrade even its baseline gets `WI001`, though no row fails.
This came with [that fix](older_records_keep_their_mistakes.md). Captures that can only overflow [are answered again](everyday_older_capture_is_lost_with_its_tables.md).

**Cause.** Such terms [may skip the error of one operand](older_records_keep_their_mistakes.md) where another is NULL. They do not tell whether they did, so they are not trusted, and without the tables nothing can be rerun.

**Fix.** `ALTER CAPTURE name ACCEPT`, which the refusal's hint names, has the terms answer. No program can tell whether they are right, so that is for the owner to say.

**Test.** `crates/whatif/tests/formats/incomplete-records.slt`.

**Cost.** An accepted capture may give a number in place of an error.

# An everyday capture of an earlier version could not be read once its tables were dropped

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** Version 0.2.2 captured `sum(CASE WHEN kind = 'voice' THEN rate END * (seconds + 1))`, and its table was dropped. After the upgrade even its baseline got `WI001`, with nothing to refresh it from.
Of 54 everyday captures, 4 were refused. No release had this.

**Cause.** [The doubt about older terms](older_records_keep_their_mistakes.md) took in every operand that can fail, and a sum of two integers can.

**Fix.** Where nothing but a sum or a product can fail, the capture is rerun if it can be, and otherwise answered from its terms (`Review::prefers_a_rerun`).

**Test.** `crates/whatif/tests/formats/older-sums.slt`.

**Cost.** From its terms, such a capture [can miss an overflow](older_capture_skips_an_overflow.md), as it did in the version that made it.

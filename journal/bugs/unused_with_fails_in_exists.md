# An unused `WITH` query failed on a constant under `EXISTS`

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** `WITH w AS (SELECT EXISTS (SELECT sum(1 / 0) FROM t)) SELECT 1` got `22012`. No release had this.

**Cause.** The fix of [unneeded_aggregate_fails_on_a_constant](unneeded_aggregate_fails_on_a_constant.md) raised the error as it bound the `EXISTS`.

**Fix.** The constant moves on to the value of the `EXISTS`, where it is folded or dropped like any other.

**Test.** `golden/constant_in_a_filtered_order.slt`.

**Cost.** None.

# A clone passes its maker's `capture_budget`

State: mended
Class: security
Found by: a tester (a model) of the promises

**How it showed.** An analyst with a quota of 20 kB cloned a capture of forty times that, and kept it once its source was dropped.

**Cause.** `CLONE` looked at the user's share of the disks, and not at the budget.

**Fix.** It gets `WI003`, as a capture of the same terms does.

**Test.** The test of quotas in `whatif/tests/it/access.rs`.

**Cost.** None.

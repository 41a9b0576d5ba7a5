# The promise check can miss a lease that counts from a delegate's answer

State: open
Class: checks
Found by: `promises/planted/run`, seed 1

**How it showed.** With `lease-from-the-answer` planted, five episodes gave no stale answer. [Two earlier runs](../planted-bugs.md) had caught it.

**Cause.** Not proved. The episode must pause a member within 0.2 s of its heartbeat, and the load average was over 100.

**Fix.** None was tried.

**Test.** `promises/planted/run lease-from-the-answer`. It needs a build of its own, and misses only by chance, so no quick test is expected to fail.

**Cost.** None.

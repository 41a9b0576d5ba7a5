# Two `GRANT`s of roles at once both succeed, and make a cycle

State: mended
Class: security
Found by: a tester (a model) of the operator's tools

**How it showed.** Each group then had the other's privileges.

**Cause.** The cycle was sought before the commit, which relied on neither role's account.

**Fix.** It is sought in each attempt, and the swap writes every account that the search has read.

**Test.** `two_grants_at_once_make_no_cycle` in `whatif/tests/it/grants.rs`.

**Cost.** None.

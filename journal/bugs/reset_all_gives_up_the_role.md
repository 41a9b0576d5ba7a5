# `RESET ALL` undoes `SET ROLE`, so a pool's connection gets its login's rights back

State: mended
Class: security
Found by: a tester (a model) of clients

**How it showed.** The second borrower from asyncpg's pool read a table that the role may not.

**Cause.** `RESET ALL` and `DISCARD ALL` were the same.

**Fix.** Only `DISCARD ALL` resets the role.

**Test.** `a_role_outlasts_reset_all_and_null_resets_a_setting` in `whatif/tests/it/revocations.rs`.

**Cost.** None.

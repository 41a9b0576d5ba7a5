# A new user with a dropped user's name can drop that user's captures

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** `DROP CAPTURE` succeeded.

**Cause.** An entry knows its owner only by name.

**Fix.** `CREATE USER` first gives what is left under that name to `whatif`. That also covers users dropped by version
0.2, and `DROP USER` never has to wait.

**Test.** `a_new_user_does_not_own_what_a_dropped_one_of_that_name_made` in `whatif/tests/it/access.rs`.

**Cost.** None.

# Under `SET ROLE`, a session could change its user's password

State: mended
Class: security
Found by: a tester (a model), as a lead from the code

**How it showed.** After `SET ROLE ann`, `ALTER USER whatif PASSWORD …` succeeded. The session could as well have sent `RESET ROLE` first.

**Cause.** One's own password was that of whoever had signed in.

**Fix.** It takes their own role, or an administrator's. Unlike in PostgreSQL, the assumed role's password cannot be changed either.

**Test.** `rights::another_role_does_not_change_the_password_of_whoever_signed_in`.

**Cost.** None.

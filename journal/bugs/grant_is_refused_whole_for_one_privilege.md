# A `GRANT` is refused whole if its sender may pass on only a part

State: mended
Class: refused
Found by: a tester (a model) that read the code

**How it showed.** `GRANT SELECT, INSERT` by a user with the option for `SELECT` alone got `42501`. PostgreSQL grants that, and warns.

**Cause.** Each privilege without an option needed ownership.

**Fix.** Such a privilege is left out with a notice, if the user has any on the object and the statement grants anything.

**Test.** `grants::a_grant_passes_on_what_its_sender_may`.

**Cost.** None.

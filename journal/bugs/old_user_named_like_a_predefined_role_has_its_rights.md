# A user of version 0.2 who is named `pg_write_all_data` may change every table after the upgrade

State: mended
Class: security
Found by: a tester (a model) of upgrades

**How it showed.** Her `DELETE` succeeded without a grant.

**Cause.** Version 0.2 reserved no names, and a predefined role is known by its name.

**Fix.** An account with such a name cannot sign in.

**Test.** `users::tests::nobody_signs_in_under_the_name_of_a_predefined_role`.

**Cost.** She needs a new account under another name.

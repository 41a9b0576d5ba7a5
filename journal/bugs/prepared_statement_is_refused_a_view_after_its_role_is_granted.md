# After a role is granted, an open connection is still refused the description of the role's view

State: mended
Class: refused
Found by: a tester (a model) of the change to rights

**How it showed.** A driver that describes first never came to run the statement, and so stayed refused. It was never released.

**Cause.** Describing had come to judge rights, but only running a statement read the user's memberships again.

**Fix.** Describing renews them too.

**Test.** `uses.rs` (`a_description_goes_by_the_rights_of_now`).

**Cost.** One look-up of the user for each description, usually without I/O.

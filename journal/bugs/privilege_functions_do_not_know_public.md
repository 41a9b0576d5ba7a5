# `has_table_privilege('public', …)` got `42704`

State: mended
Class: refused
Found by: a tester (a model), as a lead from the code

**How it showed.** PostgreSQL tells what everybody may do.

**Cause.** The name was looked up as a role's.

**Fix.** In each `has_…_privilege` it stands for a role with no grants of its own.

**Test.** `grants::roles_and_privileges_are_listed_as_in_postgresql`.

**Cost.** None.

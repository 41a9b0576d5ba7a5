# `pg_has_role()` and `information_schema` misstate roles and privileges

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** Every member seemed to have the admin option, nobody a role or a column's privilege, and `role_table_grants` had the grants to `PUBLIC`.

**Cause.** `has_privilege` passed over what was asked of a role, and the views were not defined.

**Fix.** They are defined as in PostgreSQL, and so are `role_column_grants` and `pg_group`. `table_privileges` no longer lists the grants between others.

**Test.** `grants::roles_and_privileges_are_listed_as_in_postgresql`.

**Cost.** None.

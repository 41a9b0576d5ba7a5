# `has_table_privilege()` and its kin fold a role's name

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** Asked about `Ann`, they told of `ann`.

**Cause.** The name was read as a `regrole` is.

**Fix.** A role of exactly that name comes first.

**Test.** `grants::roles_and_privileges_are_listed_as_in_postgresql`.

**Cost.** None.

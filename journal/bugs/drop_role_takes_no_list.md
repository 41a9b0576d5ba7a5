# `DROP ROLE a, b` is a syntax error

State: mended
Class: refused
Found by: a tester (a model) of grants

**How it showed.** It got `42601`, where PostgreSQL drops both.

**Cause.** A commit could set several accounts, but remove none.

**Fix.** It can remove them too (`Decision::removed_values`), so all the roles go or none.

**Test.** `grants::several_roles_are_dropped_together_or_not_at_all`.

**Cost.** None.

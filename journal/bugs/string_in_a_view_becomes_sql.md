# A user who may read only the view `staff` reads the column that it hides, through a string in a temporary view of her own

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** Her string comes back with the boss's pay in it.

**Cause.** `with_literals_as_stored` (crates/language/src/stored_literal.rs) puts a stored string between dollar tags for a reader in another zone, and does not
ask whether the string has that tag in it. `Check::texts` (crates/session/src/access/needs.rs) then exempts the lent table by its name, for the whole statement.

**Fix.** None yet.

**Test.** `bugs/open/security/string_in_a_view_becomes_sql.py`, which is expected to fail.

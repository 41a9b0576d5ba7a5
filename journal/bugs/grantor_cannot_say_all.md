# Whoever holds a grant option is refused `GRANT ALL` and `REVOKE ALL`, which in PostgreSQL mean all that she may pass on

State: open
Class: refused
Found by: a tester (a model) of access

**How it showed.** Her `REVOKE ALL ON pay FROM bob` got `42501`, and he kept the `SELECT` that she had given.

**Cause.** `Granting::on` in `session/src/access/annotate.rs` needs a grantor for each privilege of `ALL`.

**Fix.** None yet. `ALL` should mean those that she may pass on.

**Way round.** Name the privilege.

**Test.** `bugs/open/refused/grantor_cannot_say_all.py`.

**Cost.** None.

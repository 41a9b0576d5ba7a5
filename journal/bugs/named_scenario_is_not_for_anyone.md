# The reference says that anyone can use a named scenario, but it takes a grant

State: mended
Class: refused
Found by: a tester (a model) of access

**How it showed.** A user who might read the table got `42501` until she was granted `USAGE`.

**Cause.** The sentence in docs/sql.md was older than grants, and contradicted docs/access.md.

**Fix.** The sentence. The program is as it was: a scenario's text may hold prices that are not for everyone.

**Test.** `grants_are_passed_on_kept_and_forgotten_as_in_postgresql` in `whatif/tests/it/rights.rs` has the rule.

**Cost.** None.

# A user who may call fee(integer) gets 42501, since she may not call fee(text)

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Writer::definitions_for` (crates/tables/src/write_out.rs) notes as `used` every overload with so many arguments, before the binder picks one.

**Fix.** None yet.

**Test.** `bugs/open/refused/call_needs_rights_on_other_overloads.py`, which is expected to fail.

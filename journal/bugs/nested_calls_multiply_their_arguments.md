# Fifteen calls of a STRICT function `x + 1` inside one another get 54001, as do eight of a CASE that reads its parameter five times

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** Binder::value_of (language/src/bind/inline.rs) copies an argument's whole expression for each use of its parameter, and STRICT adds a use. So the
plan doubles with each level, until `MAX_COPIED_PARTS` (language/src/build/mod.rs). PostgreSQL computes an argument once.

**Fix.** None yet.

**Test.** `bugs/open/refused/nested_calls_multiply_their_arguments.py`, which is expected to fail.

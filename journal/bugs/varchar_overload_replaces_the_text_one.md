# CREATE OR REPLACE FUNCTION f(varchar) replaces f(text), and DROP FUNCTION IF EXISTS f(varchar) drops it

State: open
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** In PostgreSQL they are two functions.

**Cause.** `identity` (crates/language/src/function.rs) names a function by types in which `varchar` is `text`.

**Fix.** None yet.

**Test.** `bugs/open/lost/varchar_overload_replaces_the_text_one.py`, which is expected to fail.

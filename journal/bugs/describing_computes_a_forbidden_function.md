# A user without EXECUTE gets a function's result in the error of preparing `SELECT salt()::integer`, as any driver does before it runs a statement

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `describe_at` (crates/session/src/dispatch.rs) binds a prepared statement without `access::clear`. Binding inlines the function and folds constants.

**Fix.** None yet.

**Test.** `bugs/open/security/describing_computes_a_forbidden_function.py`, which is expected to fail.

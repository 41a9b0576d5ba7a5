# A user without EXECUTE gets a function's result in the error of preparing `SELECT salt()::integer`, as any driver does before it runs a statement

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `describe_at` (crates/session/src/dispatch.rs) binds a prepared statement without `access::clear`. Binding inlines the function and folds constants.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). Whatever is described for a client has its views, functions and named scenarios judged first, at every depth. Tables are not, since binding reads no row.

**Test.** `uses.rs` (`a_description_quotes_no_forbidden_function_at_any_depth`), and `random_rights.rs` (`a_statement_is_allowed_just_if_each_of_its_uses_is`).

**Cost.** `42501` comes when the statement is described. PostgreSQL gives it when the statement is run.

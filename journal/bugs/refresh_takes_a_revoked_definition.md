# REFRESH CAPTURE gives a user the new definition of a function whose right she has lost

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `SELECT price(1)` gets 42501. Her REFRESH succeeds, and her scenarios then compute the new formula at any value.

**Cause.** `by_names` (crates/capture/src/build/refresh.rs) calls `Transaction::write_out_views` (crates/tables/src/write_out.rs), which throws away the list of
what was used. Only the tables are checked.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). No way of writing out drops the uses. `REFRESH` judges them for the caller and the owner, or for the grantees if the owner has been dropped. That covers views too, and an administrator's refresh of an analyst's capture.

**Test.** `uses.rs` (`a_refresh_takes_no_definition_that_the_captures_owner_may_not_use`), and `random_rights.rs` (`a_statement_is_allowed_just_if_each_of_its_uses_is`).

**Cost.** An administrator's `REFRESH` fails where the owner has lost a view or a function. `PURGE` and schedules take no new definition, and need no such right.

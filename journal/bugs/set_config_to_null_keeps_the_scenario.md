# `set_config(name, NULL, …)` succeeds and does nothing

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** A request for the baseline got the last request's scenario.

**Cause.** The function was strict, so any NULL skipped the call.

**Fix.** As in PostgreSQL, a NULL value resets the setting, a NULL for `is_local` is false, and a NULL name is an error.

**Test.** `a_role_outlasts_reset_all_and_null_resets_a_setting` in `whatif/tests/it/revocations.rs`.

**Cost.** None.

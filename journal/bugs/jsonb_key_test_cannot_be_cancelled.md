# `jsonb ?|` keeps a core busy for minutes after its statement has timed out

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** The client gets 57014 on time, and the node computes on. Any user can so take every core, whatever her quota.

**Cause.** `apply` (crates/exact/src/nested/document.rs) searches the whole document for each key, with no checkpoint.

**Fix.** None yet.

**Test.** `bugs/long/crash/jsonb_key_test_cannot_be_cancelled.py`, which is expected to fail.

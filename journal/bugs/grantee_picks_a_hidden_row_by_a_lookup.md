# A grantee reads any one salary, if the capture looks it up with `->>` in a `jsonb_object_agg` of the hidden table

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** The same query as a join gets 42501.

**Cause.** `Search::look_at` (crates/capture/src/exposure/keys.rs) finds keys only in boolean tests, and a lookup in JSON or in an array is none.

**Fix.** None yet.

**Test.** `bugs/open/security/grantee_picks_a_hidden_row_by_a_lookup.py`, which is expected to fail.

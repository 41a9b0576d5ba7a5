# A grantee reads any one salary, if the capture pairs rows by `NOT (t.id - s.id)::boolean`

State: mended
Class: security
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: the same join with `=`.

**Cause.** `picks_nothing` (crates/capture/src/exposure/keys.rs) passes every `Cast`. Before, any call that gave a boolean was a test.

**Fix.** A cast to boolean is a test, and links its tables. A list of harmless calls is the wrong way round, though: [other ways still pick a
row](grantee_still_picks_a_hidden_row_by_an_order_or_a_count.md).

**Test.** `a_grantee_cannot_choose_the_key_of_any_lookup_in_a_hidden_table` in `secrets.rs`.

**Cost.** None.

# After RENAME COLUMN, `to_jsonb(t)` in a typed scenario has the old key, unless the new name happens to be elsewhere in the statement

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The scenario sets NULL on the capture, and 30 on the table or with `WHERE salary > 0`.

**Cause.** `columns_written` (crates/capture/src/ask/naming.rs) gives a captured column its present name only if that word is in the text.

**Fix.** None yet.

**Test.** `bugs/open/wrong/typed_whole_row_has_a_columns_former_name.py`, which is expected to fail.

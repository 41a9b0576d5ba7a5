# After RENAME COLUMN, `to_jsonb(t)` in a typed scenario has the old key, unless the new name happens to be elsewhere in the statement

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The scenario sets NULL on the capture, and 30 on the table or with `WHERE salary > 0`.

**Cause.** `columns_written` (crates/capture/src/ask/naming.rs) gives a captured column its present name only if that word is in the text.

**Fix.** A captured column has its name of today unless the statement writes only its former one. It was the other way round. See [whole rows after an `ALTER`](../whole-rows-after-an-alter.md).

**Test.** `golden/whole_rows_after_an_alter.slt`.

**Cost.** A statement that writes a former name still has that key in its whole rows.

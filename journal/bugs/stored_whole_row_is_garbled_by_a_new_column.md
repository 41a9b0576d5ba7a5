# After ADD COLUMN, a view over a question loses every key of `to_jsonb(t)` that its text does not spell, so a sum of 30 becomes NULL

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A view over `WHAT IF (…) SELECT to_jsonb(staff) FROM staff` summed the key `pay` to 30. After an unrelated `ADD COLUMN` the JSON had only the columns that the text spelt, and the sum was NULL.

**Cause.** `columns_written` (crates/language/src/parse/identifiers.rs) takes a column for used only if its word or a `*` is in the text, and knows no whole
row. `Writer::as_bound` (crates/tables/src/write_out.rs) then leaves the others out.

**Fix.** A stored text is shown all the columns that its relation had. One that is gone, and that the text does not name, is an error where the plan needs it. See [whole rows after an `ALTER`](../whole-rows-after-an-alter.md).

**Test.** `a_stored_whole_row_keeps_its_columns_or_fails` in `whatif/tests/it/definitions.rs`, and `golden/whole_rows_after_an_alter.slt`.

**Cost.** The written-out text of an altered table lists all its former columns.

# After ADD COLUMN, a view over a question loses every key of `to_jsonb(t)` that its text does not spell, so a sum of 30 becomes NULL

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `columns_written` (crates/language/src/parse/identifiers.rs) takes a column for used only if its word or a `*` is in the text, and knows no whole
row. `Writer::as_bound` (crates/tables/src/write_out.rs) then leaves the others out.

**Fix.** None yet.

**Test.** `bugs/open/wrong/stored_whole_row_is_garbled_by_a_new_column.py`, which is expected to fail.

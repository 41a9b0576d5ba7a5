# After a reload, a swap of columns turns a view's question to the other column

State: open
Class: wrong
Found by: the model test, at seed 501353

**How it shows.** A view's `WHAT IF` selects from a capture and from its table. The table is dropped and made again, the capture is refreshed, and two columns
of the new table then swap names. The view's answer changes, with no error. `CREATE OR REPLACE VIEW` after the reload is the way round it.

**Likely cause.** A dropped table that the question selects from goes by name at each use. So do its columns, and then for the capture too.

**Fix.** None was built yet. Such a table's columns need a binding, or a refusal once one of them has been renamed.

**Test.** `bugs/open/wrong/views_question_turns_to_a_swapped_column.py`.

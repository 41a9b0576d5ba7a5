# After a reload, a swap of columns turns a view's question to the other column

State: mended
Class: wrong
Found by: the model test, at seed 501353

**How it shows.** A view's `WHAT IF` selects from a capture and from its table. The table is dropped and made again, the capture is refreshed, and two columns
of the new table then swap names. The view's answer changes, with no error. `CREATE OR REPLACE VIEW` after the reload is the way round it.

**Cause.** A dropped table that the question selects from goes by name at each use. So do its columns, and then for the capture too.

**Fix.** It is refused while a capture knows one of the question's names for a column that has since passed it on (`tables/src/write_out.rs`). With no such capture, the table goes by name, as documented.

**Test.** `crates/whatif/tests/golden/columns_swapped_after_a_reload.slt`.

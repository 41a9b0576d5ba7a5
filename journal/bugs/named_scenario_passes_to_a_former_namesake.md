# A named scenario changed a table that had lost its name before the scenario was made

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `prices` was renamed to `old_prices`, a new `prices` was made, and a scenario for that. Once the new table was dropped, the scenario changed the captures of
`old_prices`. Version 0.2.2 did so for captures from before the rename, and the fix of `named_scenario_loses_its_renamed_table` for all. Where two tables of a capture had had the name,
one of them was changed without a word.

**Cause.** A former name held whenever nothing had it, whatever had had it in between.

**Fix.** A named scenario records the tables that had already lost one of its names to another, and never means those by it (`capture/src/scenarios.rs`, `ask/renamed.rs`).
If the statements of one question disagree in that, or two tables of a capture have a claim to the name, the error is `42P09`.

**Test.** `crates/whatif/tests/golden/names_that_several_tables_had.slt`.

**Cost.** An optional field in every entry. A scenario that an earlier version made lacks it. A table stays ruled out if it gets the name back and loses it once more.
A statement that is written in the question itself means every table that has had the name.

# An analyst's capture still decides what an administrator's scenario gives, unless the absent name was that of a table when it was stored

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** Bob, who has no right at all, makes captures under free names. The administrator's scenarios then set his number, where they read a table
that is yet to be made, a dropped view, a dropped capture, or a dropped table inside `answer('…')`.

**Cause.** `Writer::asked` (crates/tables/src/write_out.rs) calls `check_maker` only for a binding whose columns have ids. A name without a binding goes through
the end of `item_for`, and one in a string through `write_out_asked`: neither checks.

**Fix.** The names without a binding were mended first, and docs/access.md left strings out of its promise. Strings are now under the same rule as [all other
names](analysts_scenario_stands_in_under_a_function.md), at any depth and by the reader's search path, and the promise is whole again.

**Test.** `uses::a_stored_text_takes_a_capture_or_a_scenario_only_from_its_first_maker_or_a_trusted_one`, over ten ways to name one in a view and in a scenario.
For texts of 0.6, the end of `formats/stored-calls.slt`.

**Cost.** As there.

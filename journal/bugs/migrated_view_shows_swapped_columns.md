# After the migration, a view or a scenario took two swapped columns for each other

State: mended
Class: wrong
Found by: [the model test](../histories.md), seeds 1098 and 1435

**How it showed.** Two columns swapped names and a third was renamed. Version 0.2.3 refused a view that asked a question of all three. Once migrated, it showed the two swapped.

**Cause.** A name that the table still had was bound to its column of today, and one that it lacked to its column of before.

**Fix.** A view records its columns in order, and a scenario the renames that it is younger than. Where those show that a name may have been another column's, the text gets `55000` (`migrate/src/identities/doubts.rs`).

**Test.** `crates/whatif/tests/formats/passed-names.slt`.

**Cost.** Such a text is also refused where 0.2.3 answered by the name.

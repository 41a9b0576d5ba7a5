# After the migration, a scenario changed a table that had swapped names with its own

State: mended
Class: wrong
Found by: [the model test](../histories.md), seeds 1170, 1007, 1317 and 1350

**How it showed.** Two tables swapped names, and a column of the other one was renamed. Version 0.2.3 refused the scenario. Once migrated, it changed the other table.

**Cause.** The table that a scenario was made for counted only if a capture had it. Otherwise the namesake was taken, with all of its former names.

**Fix.** A scenario stays with its table while that exists, and goes along with the captures of the namesake. What replaced a dropped table is taken only by its names of today, and otherwise there is `55000`.

**Test.** `crates/whatif/tests/formats/passed-names.slt`.

**Cost.** While the old table is kept, to ask the reloaded one itself takes `REFRESH SCENARIO`, as after any later reload.

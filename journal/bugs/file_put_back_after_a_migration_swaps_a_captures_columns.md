# A manifest that is put back after the upgrade from 0.2 swaps a capture's columns

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** A table's columns had passed on their names, and its manifest was missing during the upgrade. Once that was back, a scenario changed the wrong sum, and a `PURGE` stored it.

**Cause.** The migration took the table for dropped, and gave the capture's columns the ids of their old names. The late table gave those ids to the columns that have the names today.

**Fix.** A late table, capture or pin follows the ids that the migrated ones have (`migrate/src/identities/late.rs`). A column that cannot be told matches nothing.

**Test.** `formats::a_manifest_that_is_put_back_agrees_with_the_others_on_the_columns`.

**Cost.** A scenario that names a table whose manifest is missing during the upgrade needs `REFRESH SCENARIO`.

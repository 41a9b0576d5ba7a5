# An analyst could turn others' statements away from a table with a long name

State: mended
Class: security

**How it showed.** An administrator had made a table under a name of over 63 bytes. An analyst made a capture with a column of that whole name, by writing the alias in single quotes,
and then a capture of that whole name. The administrator's `SELECT` gave the analyst's rows.

**Cause.** A long name is left whole if anything stored has it, for the sake of what earlier versions stored. A column or the text of anybody's capture counted for that.

**Fix.** What is inside a capture or a scenario no longer counts if a relation, a schema or a column has the truncated name (`session/src/long_names.rs`).

**Test.** `golden/long_name_is_not_turned_by_a_capture.slt`.

**Cost.** An old capture's long column is looked for under its truncated name if something else has exactly that name. A capture that has already been given such a whole name keeps it until it is dropped.

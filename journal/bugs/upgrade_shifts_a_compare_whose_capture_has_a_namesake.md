# The upgrade from 0.4 shifts the columns of a `COMPARE` whose capture has a namesake in another schema

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** A view and a scenario over `answer('COMPARE …')` go from 7 to 0, with no error.

**Cause.** If the schemas disagree, no columns are recorded, and `is_in_doubt` passes over such calls.

**Fix.** [The migration records the columns that the earlier program gave](../columns-as-stored.md#earlier-formats). If the schemas disagree and the keys have changed, each column can still be taken by its name,
and a place on which they disagree gets `55000`.

**Test.** `formats/earlier-keys.slt`.

**Cost.** None.

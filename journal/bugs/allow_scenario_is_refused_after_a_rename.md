# `ALTER CAPTURE … ALLOW (SCENARIO s)` was refused after a rename

State: mended
Class: refused
Found by: a tester (a model), as a lead

**How it showed.** `42703` after a column was renamed, and `0A000` after its table was.

**Cause.** The scenario's lines were written with the names of today, and read with those of the capture.

**Fix.** They get the capture's names, by the ids of the table and its columns.

**Test.** `golden/allow_scenario_after_a_rename.slt`.

**Cost.** None.

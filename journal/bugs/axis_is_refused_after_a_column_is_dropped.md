# A sweep's axis is refused if it goes by the places of a captured table's moved columns, or reads one whose type has changed

State: mended
Class: refused
Found by: a tester (a model) of the last mends to questions, WHY NOT, roles and purges

**How it showed.** After `ALTER TABLE offers DROP COLUMN id`, `SWEEP $f IN (SELECT * FROM offers)` on an older capture of `offers` gets `42702`. So do `SEEK`'s target and a question in a statement. After a reload they get `WI001`.

**Cause.** They must read the pinned version, but are described with today's columns. `Call::turn_to_pinned` can rename columns, and neither move nor cast them. Today's rows would mix two versions in one answer.

**Fix.** The pinned version is [scanned with today's columns](../columns-of-today.md), and a number is cast if that rounds nothing. Still refused, since the capture has no right answer: a column of another kind of type, and a table that has been reloaded. So is a question's own `INSERT` into moved columns without their names.

**Test.** `golden/axis_after_columns_have_changed.slt`.

**Cost.** None.

# A sweep's axis is refused if it goes by the places of a captured table's moved columns, or reads one whose type has changed

State: open
Class: refused
Found by: a tester (a model) of the last mends to questions, WHY NOT, roles and purges

**How it showed.** After `ALTER TABLE offers DROP COLUMN id`, `SWEEP $f IN (SELECT * FROM offers)` on an older capture of `offers` gets `42702`. So do `SEEK`'s target and a question in a statement. After a reload they get `WI001`.

**Cause.** They must read the pinned version, but are described with today's columns. `Call::turn_to_pinned` can rename columns, and neither move nor cast them. Today's rows would mix two versions in one answer.

**Fix.** None yet. The pinned version could be read through a projection to today's places and types.

**Way round.** `REFRESH CAPTURE`, or write the values out.

**Test.** `bugs/open/refused/axis_is_refused_after_a_column_is_dropped.py`.

**Cost.** None.

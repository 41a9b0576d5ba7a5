# The upgrade from 0.4 refuses a sound `COMPARE BY` beside an unrelated list of names

State: mended
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** A view and a scenario that also have `(VALUES …) v (p, r)` get `55000`. It came with 3e701a62.

**Cause.** `may_go_by_place` counts any list of names, and `is_in_doubt` ignores `BY`.

**Fix.** Both are deleted. [The migration records the columns that the earlier program gave](../columns-as-stored.md#earlier-formats), and the binder refuses only who reads one that is gone.
That also mends a list of names over a `COMPARE` of a `DISTINCT` capture whose keys are as before.

**Test.** `formats/earlier-keys.slt`.

**Cost.** None.

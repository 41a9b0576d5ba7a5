# The upgrade from 0.4 still shifts some lists of names over a `COMPARE`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** The baseline became the difference in a view that also showed `change`, in one over `answer()`, and in a named scenario.

**Cause.** The migration took a last column `change` for proof that all were shown, and looked neither into strings nor at scenarios.

**Fix.** All three were refused at first. They [now answer as before](../columns-as-stored.md#earlier-formats).

**Test.** `formats/unrecorded-calls.slt`.

**Cost.** None.

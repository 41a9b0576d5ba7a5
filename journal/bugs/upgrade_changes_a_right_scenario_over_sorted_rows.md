# The upgrade from 0.5 turns a right scenario over sorted rows into a wrong one

State: mended
Class: wrong
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** A capture of 0.5 had `max` of equal intervals over a sorted subquery. A scenario gave 3 March before the upgrade, as PostgreSQL does, and 1 March after it. No doubt was shown. It was never released.

**Cause.** The test of a capture's plan had an exception: it took the places out of today's plan, so that such a capture would stay trusted. But the older terms have no places, and the folds over them now prefer a spelling.

**Fix.** The exception is deleted, 28 lines. Such a capture is bound otherwise, and so is in doubt like any other.

**Test.** `migration_from_0_5`, whose frozen `equal_numbers` is now the one capture in doubt, and is rerun to the same rows.

**Cost.** Those captures are rerun until their next refresh.

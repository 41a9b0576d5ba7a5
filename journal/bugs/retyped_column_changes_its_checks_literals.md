# A change of type gives a `CHECK`'s literal another meaning

State: mended
Class: wrong
Found by: a tester (a model) of the new types and functions

**How it showed.** After `x` became a `text`, `CHECK (x > '10')` compared texts, which PostgreSQL refuses. A date's `'2026-01-01 12:00'` gained its hours. It was never released.

**Cause.** The text was bound again, and a quoted literal takes the type of what it meets. PostgreSQL keeps its first.

**Fix.** The literals are read under both versions of the table. Unless each has its former type, or is its former value widened, the change gets `0A000`.

**Test.** `golden/retyped_column_keeps_its_checks_meaning.slt`.

**Cost.** Such a constraint has to be dropped and added again.

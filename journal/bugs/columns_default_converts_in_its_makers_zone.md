# A default that converts between dates and instants is computed once, in the zone of its maker

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL does so at each INSERT, in the writer's. With DEFAULT DATE '2026-02-01' on a timestamptz made in Paris, a writer in Lima stores 31
January 18:00, and PostgreSQL 1 February 00:00. Control: a plain literal, which both read when the table is made.

**Cause.** a default is stored as a value of its column's type, so the conversion is folded at CREATE TABLE. To refuse such a default would be right too.

**Fix.** None yet.

**Test.** `bugs/open/wrong/columns_default_converts_in_its_makers_zone.py`, which is expected to fail.

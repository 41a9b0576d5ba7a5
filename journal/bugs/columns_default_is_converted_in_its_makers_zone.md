# A timestamptz column with DEFAULT date '2026-02-01' stores the midnight of the table's maker, 11 hours from PostgreSQL's

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Statement::with_defaults_under` (crates/language/src/parse/mod.rs) computes the whole default once, in the zone of the session that makes it.

**Fix.** None yet.

**Test.** `bugs/open/wrong/columns_default_is_converted_in_its_makers_zone.py`, which is expected to fail.

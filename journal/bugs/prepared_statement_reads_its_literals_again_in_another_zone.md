# A prepared statement's timestamptz literal moves with each SET TIME ZONE

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In PostgreSQL it keeps the instant that it had when the statement was prepared. `WHERE started >= '2026-04-01'` is prepared in UTC. After SET
TIME ZONE 'Asia/Tokyo' it counts a call of 31 March, 20:00 UTC, and PostgreSQL does not. PostgreSQL too reads it again after DDL on the table, so few can rely
on it.

**Cause.** crates/server/src/wire/extended.rs keeps a prepared statement as text, without the zone and DateStyle of its Parse, and binds it at each run.

**Fix.** A prepared query or change keeps the settings of its `Parse`. Under others, its literals are tagged with those, as a view's are.

**Test.** `session_zones::a_prepared_statement_keeps_the_instants_that_it_was_prepared_with`.

**Cost.** One more parse after a change of zone. Unlike in PostgreSQL, the instants also outlast DDL on the table.

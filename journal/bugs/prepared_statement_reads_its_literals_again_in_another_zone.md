# A prepared statement's timestamptz literal moves with each SET TIME ZONE

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In PostgreSQL it keeps the instant that it had when the statement was prepared. `WHERE started >= '2026-04-01'` is prepared in UTC. After SET
TIME ZONE 'Asia/Tokyo' it counts a call of 31 March, 20:00 UTC, and PostgreSQL does not. PostgreSQL too reads it again after DDL on the table, so few can rely
on it.

**Cause.** crates/server/src/wire/extended.rs keeps a prepared statement as text, without the zone and DateStyle of its Parse, and binds it at each run.

**Fix.** None yet.

**Test.** `bugs/open/wrong/prepared_statement_reads_its_literals_again_in_another_zone.py`, which is expected to fail.

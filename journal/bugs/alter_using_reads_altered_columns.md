# One `ALTER TABLE` that changes two types stores wrong values

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** The second `USING` read what the first had made.

**Cause.** The parts were applied in the order written, each with a rewrite of its own.

**Fix.** They go in PostgreSQL's passes (drop, retype, add, the rest), with one rewrite from the old row. That also
mends `SET DEFAULT` and `SET NOT NULL` written before a `TYPE`, and a `USING` that reads a dropped column. `ADD COLUMN
IF NOT EXISTS … PRIMARY KEY` no longer touches an existing column.

**Test.** `the_parts_of_one_alteration_go_in_postgresqls_order` in `session/tests/it/changes.rs`.

**Cost.** As in PostgreSQL, a statement cannot retype or drop a column that it adds.

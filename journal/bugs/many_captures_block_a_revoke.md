# Once a table has a thousand captures, no `REVOKE` on it can commit

State: mended
Class: security
Found by: a tester (a model) of the design

**How it showed.** An analyst cloned her capture until the `REVOKE` got `53400`, and went on reading.

**Cause.** That commit writes each of the table's pins again, and nothing bounded them.

**Fix.** A new capture is refused if one commit could no longer change all of its table's pins. Analysts leave a quarter of that room. A table that has too many already needs some dropped first.

**Test.** `a_table_with_as_many_captures_as_it_takes_can_be_revoked_and_dropped` in `session/tests/it/overlaps.rs`.

**Cost.** A table can have some 900 captures, or 550 with the longest names.

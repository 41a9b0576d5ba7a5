# After set_config('TimeZone', …), as Django sends it, a driver goes on showing instants in the former zone, and so on another day

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** No ParameterStatus is sent. psycopg gives 31 March 23:30 where with PostgreSQL it gives 1 April 01:30, while `::date` in the same row says 1
April.

**Cause.** crates/server/src/wire/connection.rs sets `is_report_due` only for `Outcome::Done`: not for a statement with rows, nor for an error.

**Fix.** None yet.

**Test.** `bugs/open/wrong/set_config_does_not_tell_the_driver_its_zone.py`, which is expected to fail.

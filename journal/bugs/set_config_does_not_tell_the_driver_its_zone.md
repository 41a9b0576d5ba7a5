# After set_config('TimeZone', …), as Django sends it, a driver goes on showing instants in the former zone, and so on another day

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** No ParameterStatus is sent. psycopg gives 31 March 23:30 where with PostgreSQL it gives 1 April 01:30, while `::date` in the same row says 1
April.

**Cause.** crates/server/src/wire/connection.rs sets `is_report_due` only for `Outcome::Done`: not for a statement with rows, nor for an error.

**Fix.** The reported settings are compared before every `ReadyForQuery`. The flag that tried to tell when that was needed is gone.

**Test.** `bugs/mended/set_config_does_not_tell_the_driver_its_zone.py`.

**Cost.** Nine look-ups a statement. Not measured.

# A proxy that gives 502 for half a minute, while the store restarts, fails a BACKUP within seconds

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** Control: 503 for as long.

**Cause.** Strict::execute_patiently in lake/src/files/bucket.rs waits only for 429 and 503. All else has object_store's ten tries, whose pauses start at 0.1 s
and add up to a few seconds, although it reports a `retry_timeout` of 180 s.

**Fix.** None yet.

**Test.** `bugs/long/faults/half_a_minute_of_502_fails_a_backup.py`, which is expected to fail.

# While one analyst's long scenario runs, all of another user's scenarios of a millisecond are refused as "overloaded", for as long as it runs

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** Ann sends a scenario that takes minutes, and then the same with a smaller value, which takes some seconds. From the moment that this ends,
every panel of a dashboard gets 53000, "would wait 9 s". With queue_timeout = 0 the same panels are answered at once.

**Cause.** Ledger::release (cluster/src/gate/ledger.rs) gives the other bookings of a shape its newly measured price, but leaves their class. The long one was
let in as Light by its guess, so it stays at the head of the line with a price of seconds. Only a Scan ever runs out or is overtaken, and only a Scan is let in
as a probe. Each refusal then lifts the exemption of those with few ahead.

**Fix.** None yet.

**Test.** `bugs/long/faults/one_long_scenario_has_cheap_ones_refused.py`, which is expected to fail.

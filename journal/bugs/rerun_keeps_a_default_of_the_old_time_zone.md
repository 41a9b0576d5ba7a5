# After new rules for a time zone, a capture's rerun takes its parameter's default from the old rules and its query from the new

State: open
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** A parameter's default is a local midnight. Under new rules the rerun lacked an hour, and so was right by neither edition. `WHY NOT`, `sources()` and `trace()` take the old default too, and `ALTER CAPTURE … ALLOW` gets `42710`.

**Cause.** `Capture::of` in `capture/src/stored.rs` binds the definition again, but keeps only the query's plan.

**Fix.** None yet. An edition belongs to the whole definition, so keep all that was bound again.

**Way round.** Refresh the capture.

**Test.** `bugs/open/wrong/rerun_keeps_a_default_of_the_old_time_zone.py`.

**Cost.** None.

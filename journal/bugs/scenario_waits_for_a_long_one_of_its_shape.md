# A scenario of a second waits out its whole queue_timeout, here 20 s, because another user runs a long one that differs only in a number

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** With `queue_timeout = 0` it is answered at once. A program that raises the setting so as not to be refused waits that long.

**Cause.** Ledger::objection (cluster/src/gate/ledger.rs) lets work of an unmeasured shape in one at a time, and answers `Later` until the bid's patience is
over, however long the first has been running. A shape is a statement without its values, whoever sends it.

**Fix.** None yet.

**Test.** `bugs/long/faults/scenario_waits_for_a_long_one_of_its_shape.py`, which is expected to fail.

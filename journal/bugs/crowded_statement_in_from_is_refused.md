# Sweeps in `FROM` that each fit alone got `53200`

State: mended
Class: refused
Found by: stress on one machine

**How it showed.** Of 24 at once on a node of 512 MiB, 14 were refused.

**Cause.** Each point could start again, but the rows gathered for the outer query belonged to no attempt.

**Fix.** A statement in `FROM` starts again as a whole.

**Test.** `waiting::sweeps_in_from_that_fit_alone_are_not_refused`.

**Cost.** Its finished points are computed again. A sweep that has sent rows to its client can still be refused.

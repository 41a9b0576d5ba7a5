# An accepted capture answers a scenario that reads a changed time zone with a figure that neither edition gives

State: mended
Class: wrong
Found by: `time_zones::random_captures_answer_as_new_ones_do_under_one_edition`, seed 1000

**How it showed.** After `ALTER CAPTURE … ACCEPT` under new rules, a scenario that made the night's calls free left some of the night's fees.

**Cause.** The terms go by the old rules, and the scenario's condition by the new ones. Nothing looks at the zones of a declared scenario.

**Fix.** A scenario counts as not declared if a zone went into it that may have changed: in an expression, a constant, a subquery, a question or a sweep's axis (`capture/src/editions.rs`).
So it does if its level's residual reads such a zone, as under `INSERT` or `ALLOW (ALL)`, which mixed the editions too. Terms into which no old rule went answer all the same.

**Test.** `time_zones::random_captures_answer_as_new_ones_do_under_one_edition`, which now has those forms, and failed on seed 1.

**Cost.** Such a scenario is rerun, or gets `WI001`. Only the capture's own zones are known to be unchanged, so any other counts. An accepted capture's sweeps go point by point, and it may do without cached levels.

# Two captures under one named scenario disagreed on a sum of floats

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to writes

**How it showed.** `SELECT * FROM spring.a, spring.b` gave two totals.

**Cause.** Such names are neither captures nor calls, so the `SELECT` seemed to have [one database](../one-source.md).

**Fix.** Any answer in the statement's scope counts as a further database.

**Test.** `repeated_sources::each_capture_and_point_of_a_scenario_meets_the_same_change` in `session`.

**Cost.** A sum of floats is exact, and slower, also in a named scenario that only one capture reads.

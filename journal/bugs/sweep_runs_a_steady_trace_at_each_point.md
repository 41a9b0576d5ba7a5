# A sweep ran a statement's `trace()` at each point

State: mended
Class: faults
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** After a statement that read the input, the sweep took many times as long. No release had this.

**Cause.** `steady_places` took all calls after such a statement to vary, though `trace()` and `why_not()` take only their own scenario.

**Fix.** Only questions follow the earlier statements.

**Test.** `bugs/timed/sweep_runs_a_steady_trace_at_each_point.py`.

**Cost.** None.

# A sweep whose axis reads a captured lake gets `WI001` once the captured files are gone

State: open
Class: refused
Found by: a tester (a model) of the last mends to trace, questions, lakes and views

**How it showed.** A Parquet file was written again. The declared scenario and the axis' query each answered alone, and the sweep was refused. Version 0.2 took today's points.

**Cause.** An axis reads a captured table as it was captured, and the lake no longer has those rows.

**Fix.** None yet. Today's rows would mix two versions in one answer.

**Way round.** `REFRESH CAPTURE`, or write the points out.

**Test.** `bugs/open/refused/sweep_is_refused_once_its_axis_lake_has_moved_on.py`.

**Cost.** None.

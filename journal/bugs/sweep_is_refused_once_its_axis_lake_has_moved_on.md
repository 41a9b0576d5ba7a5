# A sweep whose axis reads a captured lake gets `WI001` once the captured files are gone

State: mended
Class: refused
Found by: a tester (a model) of the last mends to trace, questions, lakes and views

**How it showed.** A Parquet file was written again. The declared scenario and the axis' query each answered alone, and the sweep was refused. Version 0.2 took today's points.

**Cause.** An axis reads a captured table as it was captured, and the lake no longer has those rows.

**Fix.** An axis reads the capture's variables where they will do, as a scenario's subquery does (`Database::readable`). One that needs more of the lost files still gets `WI001`.

**Test.** `bugs/mended/sweep_is_refused_once_its_axis_lake_has_moved_on.py`.

**Cost.** None.

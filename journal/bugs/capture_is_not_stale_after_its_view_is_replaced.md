# A capture was not `stale` after its view was replaced

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** A reload was published by pointing a view at a new table. A refresh gave another answer, and a job that refreshes what is stale passed it over.

**Cause.** `is_stale` looked only at the pinned tables.

**Fix.** It also asks whether the capture has its views, as a schedule does.

**Test.** `golden/stale_behind_a_view.slt`.

**Cost.** Listing a capture over views parses its definition. One is also stale once its view is dropped or renamed, and one of 0.4 once a table beneath it is renamed.

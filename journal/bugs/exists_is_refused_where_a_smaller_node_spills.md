# An `EXISTS` got `53200` on 512 MiB, and was answered on 400 and on 700

State: mended
Class: refused
Found by: a tester (a model) of joins

**How it showed.** It joined two tables of 1.4 million short rows, with an inequality.

**Cause.** Probably that of [a deep `OFFSET`](limit_after_a_deep_offset_runs_out_of_memory.md) or of [shuffled long rows](shuffled_long_rows_do_not_spill.md). Which operator was refused was not looked into.

**Fix.** With their fix it is answered on 400, 470, 512 and 560 MiB.

**Test.** Theirs.

**Cost.** None.

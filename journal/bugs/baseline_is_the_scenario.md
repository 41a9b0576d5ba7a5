# With a view in the statement, the baseline over HTTP is the scenario itself

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The workbench showed every difference as 0.00.

**Cause.** The scenario was taken out of the command but not out of the text, which is parsed again when a name is
written out.

**Fix.** `Statement::without_scenario` takes it out of both.

**Test.** `the_baseline_is_without_the_scenario_and_of_the_same_snapshot` in `whatif/tests/it/http.rs`.

**Cost.** The baseline's audit line has the bare query as its text.

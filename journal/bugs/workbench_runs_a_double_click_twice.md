# A double click on Run ran an `INSERT` twice

State: mended
Class: wrong
Found by: an outside review

**How it showed.** The row was there twice.

**Cause.** Each click sent the statement. Disabling the button is not enough, since a quick statement ends between the clicks.

**Fix.** The second click of a double click is dropped, as are a held key's repeats, and an action does not start while it runs.

**Test.** `test_a_double_click_runs_once_even_if_the_statement_has_ended_in_between` in `workbench.py`.

**Cost.** None.

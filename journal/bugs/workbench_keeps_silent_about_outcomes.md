# A write committed without a report, and a paused server was shown as up

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** After leaving the page during a write, or closing a running upload, nothing told how it ended. "1 of 1 up" stood for as long as the server did not answer.

**Cause.** An outcome was the state of the component that began the work. The last answer about health had no age.

**Fix.** An outcome whose component has gone is shown under the tabs. Health is "unreachable" after three polls without an answer.

**Test.** `test_a_write_that_ends_after_its_page_was_left_is_reported` and `test_a_server_that_has_fallen_silent_is_not_called_healthy` in `clients/workbench.py`.

**Cost.** None.

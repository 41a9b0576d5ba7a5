# An accepted capture answers a scenario that reads a changed time zone with a figure that neither edition gives

State: open
Class: wrong
Found by: `time_zones::random_captures_answer_as_new_ones_do_under_one_edition`, seed 1000

**How it showed.** After `ALTER CAPTURE … ACCEPT` under new rules, a scenario that made the night's calls free left some of the night's fees.

**Cause.** The terms go by the old rules, and the scenario's condition by the new ones. Nothing looks at the zones of a declared scenario.

**Fix.** None was tried. Refuse such a scenario on accepted terms. Until then that test fails on some seeds beyond CI's.

**Way round.** Refresh the capture, or write the scenario without that zone.

**Test.** `bugs/open/wrong/accepted_capture_takes_a_scenario_of_another_edition.py`.

**Cost.** None.

# A node that was not given the new time zones goes on answering a capture by the old rules, with neither a notice nor an error

State: open
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** Two nodes of three have a later edition. The third refuses the capture's query with `55000`, yet answers scenarios with the old rules' months.

**Cause.** `compare_zones` in `capture/src/doubts.rs` compares only with its own process's edition, and never asks `Zone::is_superseded`.

**Fix.** None yet. Ask that once for each statement and capture.

**Way round.** Give every node the new rules.

**Test.** `bugs/open/wrong/node_with_old_time_zones_answers_from_old_terms.py`.

**Cost.** None.

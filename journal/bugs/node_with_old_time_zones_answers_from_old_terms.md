# A node with superseded time zones answered captures by them

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** Two of three nodes had a later edition. The third refused the capture's query with `55000`, and answered its scenarios by the old rules.

**Cause.** A capture's rules were compared only with the node's own. The terms have the zone folded in, so nothing looked it up.

**Fix.** Each question first calls `ZoneRules::check_are_latest`, and gets the query's `55000`.

**Test.** `time_zones::no_answer_mixes_two_editions_and_a_node_that_is_behind_refuses_only_what_has_changed`.

**Cost.** A node that is behind refuses those captures until it is restarted with the latest rules.

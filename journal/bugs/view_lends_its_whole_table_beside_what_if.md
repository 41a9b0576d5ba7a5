# Whoever may read a view can read the whole table behind it, with a `what_if()` beside the view

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** A scenario's statement ran on the hidden table, and its notice quoted a name. And the `SELECT` read the table by the name that a stored scenario has for it. The right to insert into a table served as well as a view.

**Cause.** A table that a view lent, or that was only written to, was exempt for the whole statement, less the uses that the check knew of.

**Fix.** Each statement of a scenario is checked where it is run, for every table and capture that is not its capture's own. A stored scenario's name for a table means nothing outside a scenario. See [one-clearance.md](../one-clearance.md).

**Test.** `no_scenario_reaches_a_table_through_a_right_that_is_for_a_view_or_a_write` in `whatif/tests/it/revocations.rs`.

**Cost.** An analyst's scenario collects each statement's names once more.

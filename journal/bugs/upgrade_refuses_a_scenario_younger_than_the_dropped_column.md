# The upgrade from 0.2 refuses some scenarios that are younger than their table's last dropped column

State: open
Class: refused
Found by: a tester (a model) of upgrades

**How it showed.** A table lost a column, a scenario was made, and the table was reloaded. The scenario got `55000`. One that was made while an open transaction dropped and added its column is not refused.

**Cause.** [The migration dates that change](scenario_of_0_2_takes_a_column_that_was_added_again.md) by the start of the write of the table's oldest file, which any rewrite replaces.

**Fix.** None. Format 1 has no other record of the order, and to trust such a scenario gave a wrong answer.
A scenario, a column that is dropped and added again, and a reload leave the same records as the same steps with the first two exchanged. One must be refused, so both are.

**Way round.** `REFRESH SCENARIO`.

**Test.** `bugs/open/refused/upgrade_refuses_a_scenario_younger_than_the_dropped_column.py`. It needs an earlier program in `EARLIER`.

**Cost.** None.

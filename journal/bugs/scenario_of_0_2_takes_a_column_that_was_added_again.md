# A named scenario of 0.2.3 whose column was dropped and added again takes the new column after the upgrade

State: open
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** The scenario doubled a column that it never meant, with no error. The same steps on 0.4 alone give one.

**Cause.** Probably the migration, which binds a scenario's names to the columns that have them at the upgrade.

**Fix.** None yet. Put in doubt a scenario whose table may have lost a column since it was made.

**Way round.** Read the named scenarios after the upgrade, and drop those that are out of date.

**Test.** `bugs/open/wrong/scenario_of_0_2_takes_a_column_that_was_added_again.py`. It needs the program of b3086fd in `EARLIER`.

**Cost.** None.

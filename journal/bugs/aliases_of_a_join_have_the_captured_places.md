# After `DROP COLUMN`, a join's list of aliases went by the captured places

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** In a scenario, `(pending CROSS JOIN rates) p (minutes, rate)` took a dropped column for the minutes.

**Cause.** Today's order was used only where the statement's words suggested a need, and a join's aliases were not among those.

**Fix.** [Every scan shows today's columns](../columns-of-today.md), and the bound plan tells which are needed.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** None.

# Two SERIALIZABLE transactions both commit, though each INSERT's scenario read the table that the other has added to

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `only_appends_to` in session/src/access/writes.rs keeps an INSERT's table from being noted as read unless the statement's own text names it again
(`Step::relations`). It misses the statements of `what_if(…)`, of `scenario.capture` and of `SET scenario`.

**Fix.** None yet.

**Test.** `bugs/open/wrong/serializable_insert_forgets_what_its_scenario_read.py`, which is expected to fail.

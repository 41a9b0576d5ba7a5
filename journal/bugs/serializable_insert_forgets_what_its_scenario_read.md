# Two SERIALIZABLE transactions both commit, though each INSERT's scenario read the table that the other has added to

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `only_appends_to` in session/src/access/writes.rs keeps an INSERT's table from being noted as read unless the statement's own text names it again
(`Step::relations`). It misses the statements of `what_if(…)`, of `scenario.capture` and of `SET scenario`.

**Fix.** Resolving keeps the names that any scenario has brought, and the table of an `INSERT` counts as read if it is among them.

**Test.** `uses.rs` (`a_serializable_insert_has_read_what_its_scenarios_and_functions_have`).

**Cost.** One of two such transactions gets `40001`.

# One stalled disk held up the whole migration

State: mended
Class: faults
Found by: a tester (a model) of the operator's tools

**How it showed.** Six nodes were upgraded, and the controller's store was frozen. The five others waited for it without end.

**Cause.** The node stood for controller, and then hung in claiming its folder, before its watchdog had started.

**Fix.** The watchdog starts before the claim, and [a stalled node resigns](purge_is_not_finished_while_the_controllers_disk_stalls.md).

**Test.** `bugs/timed/one_stalled_disk_holds_up_the_whole_migration.py`, and `simulation::keeping::a_node_whose_disk_stalls_neither_stays_nor_becomes_the_controller`.

**Cost.** The migration waits some 20 s for the watchdog.

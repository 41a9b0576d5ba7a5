# An interrupted `PURGE` was not finished while the controller's disk stalled

State: mended
Class: security
Found by: a tester (a model) of the operator's tools

**How it showed.** The cluster was whole again, and after 150 s all captures still showed the erased customer.

**Cause.** The controller's node takes such a purge over. The controller's rounds need no disk, so a stalled node kept the role.

**Fix.** A node whose watchdog finds its disk stalled resigns as controller, and does not stand until the disk answers. A purge that it has taken over before that [is handed on](purge_taken_over_as_the_disk_stalls_is_not_finished.md).

**Test.** `simulation::keeping::a_node_whose_disk_stalls_neither_stays_nor_becomes_the_controller`.

**Cost.** While the disks of all living nodes are stalled there is no controller.

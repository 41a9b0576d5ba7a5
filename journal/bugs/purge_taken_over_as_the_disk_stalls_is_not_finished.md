# A `PURGE` that the controller takes over just as its disk stalls is not finished

State: mended
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** The cluster was whole again, and after 130 s the captures still showed the erased customer.

**Cause.** [The controller resigns](purge_is_not_finished_while_the_controllers_disk_stalls.md) only after some 17 s. A purge that it has taken over by then is handed on only after an error, and a stalled disk gives none.

**Fix.** A node gives up the purges that it has taken over as soon as its watchdog finds the disk stalled, and takes none while it is.

**Test.** `a_purge_is_handed_on_when_the_disk_stalls_under_its_refresh` in `whatif/tests/it/upkeep.rs`, and `bugs/timed/purge_taken_over_as_the_disk_stalls_is_not_finished.py`.

**Cost.** None.

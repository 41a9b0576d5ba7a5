# A `PURGE` that the controller takes over just as its disk stalls is not finished

State: open
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** The cluster was whole again, and after 130 s the captures still showed the erased customer.

**Cause.** [The controller resigns](purge_is_not_finished_while_the_controllers_disk_stalls.md) only after some 17 s. A purge that it has taken over by then is handed on only after an error, and a stalled disk gives none.

**Fix.** None was tried. The takeover would have to be given up once the watchdog finds the stall.

**Test.** `bugs/open/security/purge_taken_over_as_the_disk_stalls_is_not_finished.py`.

**Cost.** None.

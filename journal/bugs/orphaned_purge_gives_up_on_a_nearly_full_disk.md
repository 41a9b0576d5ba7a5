# A purge whose node has died is given up if the disks are nearly full

State: open
Class: security
Found by: a tester (a model) of the mends of disks, loads and purges

**How it showed.** With 8 MiB above the reserve, `whatif.pending` was soon empty, and the capture stayed `unpurged`, also once there was room. [On a full disk it waits](orphaned_purge_gives_up_for_one_full_disk.md).

**Cause.** A capture that passes what the disks can spare gets `WI003`, as one does that passes its own budget, and `finish` takes that for the capture's fault.

**Fix.** None yet. The two have to be told apart. `whatif.captures` shows the capture as `unpurged`: send `PURGE` again.

**Test.** `bugs/open/security/orphaned_purge_gives_up_on_a_nearly_full_disk.py` is expected to fail.

**Cost.** None.

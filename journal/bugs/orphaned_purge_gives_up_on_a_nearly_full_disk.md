# A purge whose node has died is given up if the disks are nearly full

State: mended
Class: security
Found by: a tester (a model) of the mends of disks, loads and purges

**How it showed.** With 8 MiB above the reserve, `whatif.pending` was soon empty, and the capture stayed `unpurged`, also once there was room. [On a full disk it waits](orphaned_purge_gives_up_for_one_full_disk.md).

**Cause.** A capture that passes what the disks can spare gets `WI003`, as one does that passes its own budget, and `finish` takes that for the capture's fault.

**Fix.** `WI003` is the capture's fault only if the purge has a `capture_budget`. Otherwise the purge waits, as it now also does after twenty tries that met an outage, overload or a conflict.

**Test.** `upkeep::a_purge_waits_for_room_for_one_capture_and_stops_no_others_schedule`.

**Cost.** A capture that will never fit stays pending until it is dropped. Its tries take at most a quarter of the time.

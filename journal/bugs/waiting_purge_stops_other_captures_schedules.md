# A purge that waits for room stops the schedules of the captures that it has already refreshed

State: mended
Class: faults
Found by: a tester (a model) of the mends of disks, loads and purges

**How it showed.** Its node had died, and there was room for one capture but not for another. The first stayed in `whatif.pending`, and its schedule never ran.

**Cause.** Since [such a purge waits](orphaned_purge_gives_up_for_one_full_disk.md), it keeps all its captures announced until the last is refreshed, and a schedule gives way to what is pending.

**Fix.** Before it waits, a purge announces just the captures that are left, and withdraws the others.

**Test.** `upkeep::a_purge_waits_for_room_for_one_capture_and_stops_no_others_schedule`.

**Cost.** None.

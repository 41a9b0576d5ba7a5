# Files that were lost for good stopped the repair of every later file in their shard

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Three disks were replaced one at a time, and a new table lost a file that was never copied.

**Cause.** One failure stood for its whole shard, and every pass began with the same files.

**Fix.** After a failure, repair asks for the rest of the shard all at once, and goes on with what somebody has. Each pass begins elsewhere.

**Test.** `segments_that_are_gone_for_good_do_not_hold_up_the_repair_of_others` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.

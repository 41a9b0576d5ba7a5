# Seven of 999 machines vanished under overload, perhaps out of memory

State: open
Class: crash
Found by: the operator's hour on 999 machines

**How it showed.** They went [from the end of the hour on](../operators-hour.md#on-999-machines), and one more later. Nothing was lost.

**Cause.** Not known. Their host may have taken them back, or they may have run out of memory.

**Fix.** None yet. The next such run should keep each machine's kernel log and resident memory.

**Way round.** Keep a large cluster's load under its capacity.

**Since.** That run was from before [the gate](../booked-work.md). No run on 999 machines has followed. In the second hour on 200, none vanished.

**Test.** None. It has shown only in `python -m scale.hour`, on about 1,000 machines.

**Cost.** None.

# Under many times the capacity, a large cluster's writes starve, and it is slow to recover

State: open
Class: faults
Found by: the operator's hour on 48 machines, and on 999

**How it shows.** Most scans are refused at once, but some have no answer in a minute. On 999 machines two batches of 40 were committed. After the loss of a rack, the catalog was briefly out of reach,
and scans were slow for seven minutes after the load had ended. Nothing was lost.

**Cause.** Not isolated. [The journal](../operators-hour.md#on-999-machines) has the evidence, and four suspects.

**Fix.** In part. That was before [the gate](../booked-work.md), which gives upkeep a quarter of each core. With it, [on 200 machines](../where-the-time-goes.md#on-200-machines-again), all 12 batches were committed: within 9.8 s before a rack's loss, and 45 s after it. The aim is 15.
No run on 999 has followed. Keep a large cluster's load under its capacity.

**Test.** `python -m scale.hour`, on machines of one core with 15 million calls each.

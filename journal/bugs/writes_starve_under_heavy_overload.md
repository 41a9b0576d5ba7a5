# Under many times the capacity, a large cluster's writes starve, and it is slow to recover

State: open
Class: faults
Found by: the operator's hour on 48 machines, and on 999

**How it shows.** Most scans are refused at once, but some have no answer in a minute. On 999 machines two batches of 40 were committed. After the loss of a rack, the catalog was briefly out of reach,
and scans were slow for seven minutes after the load had ended. Nothing was lost.

**Cause.** Not isolated. [The journal](../operators-hour.md#on-999-machines) has the evidence, and four suspects.

**Fix.** In part: on 24 machines, writes now commit within 15 s. Keep a large cluster's load under its capacity.

**Test.** `python -m scale.hour`, on machines of one core with 15 million calls each.

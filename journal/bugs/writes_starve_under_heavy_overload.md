# Under many times the capacity, loads starve and some scans go unanswered

State: open
Class: faults
Found by: the operator's hour on 48 machines

**How it shows.** Most scans were refused at once, but about 85 had no answer in a minute, and no load was committed while the overload lasted. Nothing was lost.

**Cause.** Not isolated. [The journal](../repair-under-load.md#the-operators-hour) has the evidence.

**Fix.** None yet.

**Test.** `python -m scale.hour`, on machines of one core with 15 million calls each.

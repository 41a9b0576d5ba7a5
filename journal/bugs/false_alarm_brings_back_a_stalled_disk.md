# One false alarm made a shuffle wait for a stalled disk

State: mended
Class: faults
Found by: a reader of the code

**How it showed.** By reading. With two disks stalled, one false alarm displaced the first, which displaced the second. That made four failures, so the
next attempt was not watched, had a stalled node, and would last until that node's watchdog gave it up, after 15 s.

**Cause.** At most two nodes are left out, and the oldest fault was the one to be forgotten.

**Fix.** When there are too many, the nodes are asked again, and the faults that have passed are forgotten first (`Roll::explain_alarm`).

**Test.** `a_false_alarm_does_not_bring_back_a_stalled_disk` in `dataflow/src/roll.rs`. It has not been shown on real nodes.

**Cost.** 200 ms for each fault past the second.

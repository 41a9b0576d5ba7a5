# Sixty nodes that share 32 cores with their clients do not pass the promise check

State: open
Class: faults
Found by: the promise check

**How it showed.** Seed 41060, at a load average of over 200. With two relays cut off, a node counted 57 as up and not
58, a capture had no reply in 60 s, and for 120 s after the cut was mended the nodes never all said at once that the
cluster was whole. Nothing was lost, and no answer was wrong.

**Cause.** Probably starvation, which is not proved. Each node has half a core and an analyst who never pauses, and
scenarios waited up to 11 s before any fault. A node that starves misses its pings, and counts as down.

**Fix.** The first such run also refused 18 reads. That led to [a fix](silent_holder_is_never_asked_again.md), and the
second refused none. Since then [a late node suspects nobody](../overload.md). With delegates, [seed 80060](../promise-runs.md#sixty-nodes-the-exchange-and-lakes) failed as before,
at a load of up to 360. Its captures [starved](writes_starve_under_heavy_overload.md) before any fault.

**Since.** These runs are from before [the gate](../booked-work.md), and have not been repeated.

**Test.** `python -m promises run --nodes 60 --node-cores 1 --seed 41060 --once --episodes two_relays_down
two_relays_cut_off_from_their_group two_relays_cut_off_from_other_groups` is expected to fail on 32 cores. It needs all
of them and 40 GB, so `make test` leaves it out.

**Cost.** None.

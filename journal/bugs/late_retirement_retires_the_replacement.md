# A retirement that reached the catalog late retired the next node at that address

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** A new machine joined, was told that it retired, and left.

**Cause.** The write had no condition.

**Fix.** It expects the map in which it found the member, and is tried again only for that member.

**Test.** `a_late_retirement_spares_the_next_node_at_that_address` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.

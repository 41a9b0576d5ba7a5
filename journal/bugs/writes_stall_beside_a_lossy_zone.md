# Writes stall while a zone drops half its packets

State: open
Class: faults
Found by: the promise check, in three runs of three

**How it shows.** Reads go on and nothing is lost, but writes wait until the zone is well again.

**Likely cause.** It was not looked for.

**Fix.** None yet.

**Test.** The episode `zone_drops_half_its_packets` shows it, and its judge allows it.

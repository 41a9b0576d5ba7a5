# Writes stall while a zone drops half its packets

State: mended
Class: faults
Found by: the promise check, in three runs of three

**How it shows.** Reads go on and nothing is lost, but writes wait until the zone is well again.

**Likely cause.** That of [the same with 30%](writes_crawl_beside_a_lossy_zone.md).

**Fix.** The same.

**Test.** The episode `zone_drops_half_its_packets` now demands a write during the loss.

**Cost.** None.

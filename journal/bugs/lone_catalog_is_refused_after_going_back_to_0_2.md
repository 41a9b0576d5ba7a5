# A lone node's sound catalog was refused for good after a spell under version 0.2

State: mended
Class: faults
Found by: a second reader

**How it showed.** A lone node was killed between a proposal and its enactment, and started as version 0.2, which made another
change. This version then called the catalog damaged.

**Cause.** Version 0.2 counts no writes in `catalog.redb`, so every key that it has written passes for having had the same number. A later version's
proposal has all three stamps. Once version 0.2 had enacted one they were equal, whatever it changed afterwards.

**Fix.** The state's stamp, as version 0.2 leaves it, counts its revision on top (`catalog/embedded.rs`). So it is ahead of the
others, and by more each time. At first `whatif cluster recover` read it without that, and still refused.

**Test.** `changes_by_version_0_2_are_no_damage_after_it_has_enacted_a_later_versions_proposal` and `nor_are_they_to_a_recovery`, there.

**Cost.** None.

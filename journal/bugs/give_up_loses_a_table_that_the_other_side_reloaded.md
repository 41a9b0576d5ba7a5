# `recover --give-up` loses a table from before the split, if the side that is given up had truncated it

State: mended
Class: lost
Found by: a tester (a model) of the operator's tools

**How it showed.** Eight nodes were cut in halves, and the half without the quorum was recovered and reloaded a table. Once that half was given up, the table got `WI002` for ever.

**Cause.** A recovered catalog collected files at once, though the other nodes were only cut off. Shards with all three copies on its side lost them all.

**Fix.** The controller releases no manifest from before a recovery while a member has been silent since and is not retiring. A `PURGE` lifts that, since it must erase.

**Test.** `keeping::files_from_before_a_recovery_stay_while_a_node_may_be_on_its_other_side`.

**Cost.** After a recovery, dropping older data makes no room until the lost nodes are back or retired.

# One file for which no node had room kept all later ones from their substitutes

State: mended
Class: faults
Found by: a second reader

**How it showed.** Found by reading. A holder with a full disk had no third copy made of small segments, though other nodes had
room for them.

**Cause.** `Repair::secure` stopped at its first failure, and began with the same segment each time. A node that had been struck
off handed over its files in the same way, so one that it could not read held up the rest.

**Fix.** Segments fail one by one, and the next pass begins after the batch that failed.

**Test.** `what_no_node_has_room_for_does_not_keep_the_rest_from_substitutes` in `simulation/keeping.rs`.

**Cost.** None.

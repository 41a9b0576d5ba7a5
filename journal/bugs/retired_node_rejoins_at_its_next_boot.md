# A retired node joined again when its machine next booted, and took data with it

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Three retired machines rebooted, got shards, and were then taken away.

**Cause.** Nothing in the folder told of the retirement, or of the member that it had been.

**Fix.** A drained node leaves the file `retired`, and a node that finds it exits with success before it opens a port. The file `member` has its number, so one that was retired while it was away is not admitted either: it hands over, leaves the tombstone and exits.

**Test.** `a_node_retires_beside_temporary_tables_and_stays_away_at_its_next_start` in `whatif/tests/it/cluster.rs`, and `a_node_that_was_retired_while_it_was_away_hands_over_and_does_not_join_again` in `cluster/src/simulation/keeping.rs`.

**Cost.** Two small files in the folder. A folder that was retired under 0.2 has neither.

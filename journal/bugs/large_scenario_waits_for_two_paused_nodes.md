# A scenario that is too large to be gathered waited for timeouts when nodes fell silent, disks stalled or a link was cut

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** On five nodes, one that takes about half a second took 14 s with a link cut during its shuffle, and 17 s for each disk that froze.
With 20 million rows one of 1.2 s took 7 to 9 s when two nodes were paused, and so did the next.

**Cause.** The coordinator watched only its own links, and nobody watched disks. The inquiry after a failed attempt was a hedged gather, which passes
over just those nodes that are waiting for a ping, so it found no cut link until the attempts turned patient. Each node that staged rows
found out for itself who was silent. And each loss cost all the work done so far.

**Fix.** While an analyst waits, every node of an attempt watches the others and its own disk (`cluster/src/control/lookout.rs`). The first fault
ends the attempt, and the next leaves out the fewest nodes that explain all faults so far. Copies of staged rows go to the nodes that take part.
A large shuffle goes in rounds, whose rows are kept (`dataflow/src/rounds.rs`). The same cases now take 0.5 to 1.5 s longer than with all up.
A hedge beside the first attempt was considered and not built: the doomed attempt would take cores and memory from the one that can finish.

What is left is the time of the work itself: [long_scenario_redoes_a_lost_nodes_share](long_scenario_redoes_a_lost_nodes_share.md).

With three stalled disks a small shuffle is right, but takes 17 s. An attempt leaves out at most two nodes, since three may be all of a shard's holders, so the third is given up
only by its own watchdog. Past two faults the only bound that is promised is the 60 s on any reply.

**Test.** By the clock, three scripts of `bugs/timed/`, which `make test` does not run. Without a clock,
`a_node_that_dies_costs_a_shuffle_only_the_round_that_it_meets`, which counts the shards that are sent,
`a_shuffle_leaves_out_two_nodes_whose_disks_are_stalled` and `rounds_give_each_row_once_while_two_nodes_fall_silent` in `whatif/tests/it/shuffle.rs`, and
`each_fault_among_watched_nodes_is_found_within_a_second` in the simulation.

**Cost.** While such a shuffle runs, each node pings each other about seven times a second, and syncs a small file ten times. Each round writes a segment for every shard.
A false alarm repeats a round, at most four times a shuffle. Among more than 48 nodes links are not watched, and a cut one still costs timeouts.
The request `Watch` and the exchange "round of a shuffle" are new. Beside an older node, a shuffle begins again as a single round.

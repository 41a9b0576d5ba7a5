# Circuits that do not all fit are built again and again, and refreshes wait

State: mended
Class: slow
Found by: the operator's hour on 200 machines

**How it showed.** With thirteen captures over 15 million calls on nodes of 8 GiB, upkeep took more of the cores than answers did, and new calls showed after three minutes or more. [The journal](../where-the-time-goes.md#on-200-machines-again) has the figures.

**Cause.** Circuits lapsed after a refresh and were built again unasked, in place of any that had been idle for 30 s. Each hedge ordered a run of the baseline on all holders. The builds also kept a node so full that it gave back memory at every tick.

**Fix.** A circuit displaces another only once that has paid, and outlasts refreshes without following each. Only a first holder with room asks for a build. [The journal](../room-for-circuits.md) has all causes, and what was measured on one machine.

**Test.** The tests of `dataflow/src/wired/room.rs` count builds and evictions. So do `more_circuits_than_fit_are_not_built_in_turn` and `a_circuit_that_nobody_asks_waits_through_refreshes_but_not_through_a_purge` in `circuits.rs`.

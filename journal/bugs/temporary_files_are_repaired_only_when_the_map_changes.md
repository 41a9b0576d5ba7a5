# The files of a temporary table were not repaired unless the map changed

State: mended
Class: lost
Found by: the simulation

**How it showed.** The simulation of all faults found it in 5 of its first 300 seeds. Three stores that were emptied in turn,
each after health had returned to 0, took all copies.

**Cause.** No name lists the segments of a running write, so a holder cannot miss them. Those who had them looked for the other
copies only if the map had changed since the write began, which damage or a quick restart does not do.

**Fix.** Every pass looks for the copies of those that were there at the pass before (`Repair::secure_unnamed`), and asking for
health starts a pass. See also `health_overlooks_temporary_tables`.

**Test.** `a_write_that_stays_open_is_repaired_though_the_map_stays_the_same` in `simulation/keeping.rs`, and
`simulation/assortment.rs`.

**Cost.** While a write is open, each node that has its files asks their holders about them at every pass.

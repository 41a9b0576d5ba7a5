# No node could retire while any session had a temporary table

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** The node stayed `draining` for as long as the session lived.

**Cause.** Repair waited for the files of open writes, and for the writes of its own sessions.

**Fix.** Whoever has a file of an open write secures it once the map has changed, and a retiring node hands such files over. Its own idle sessions are sent away, and its running writes then get the time that they need.

**Test.** `a_write_that_stays_open_is_moved_and_repaired` in `cluster/src/simulation/keeping.rs`. `a_node_retires_beside_temporary_tables_and_stays_away_at_its_next_start` in `whatif/tests/it/cluster.rs`.

**Cost.** None.

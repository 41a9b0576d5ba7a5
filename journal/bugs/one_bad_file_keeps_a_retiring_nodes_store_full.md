# One file that could not be removed kept others on a retired node's disk

State: mended
Class: security
Found by: not recorded

**How it showed.** It is kin to [`one_bad_file_stops_a_nodes_repair`](one_bad_file_stops_a_nodes_repair.md). In the simulation, a retiring node could not
unlink its first replicated file, and kept the second too, where no `PURGE` reaches it. Its log would have said that files were left.

**Cause.** `Repair::shed_all` ended at the first error, and began with the same file each time.

**Fix.** It goes on past that file, and reports the error afterwards. What may be removed is unchanged.

**Test.** `a_retiring_node_empties_its_store_past_a_file_that_it_cannot_remove` in `cluster/src/simulation/bad_files.rs`.

**Cost.** None.

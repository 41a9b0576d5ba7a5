# `whatif cluster down --data COPY` stops the cluster that runs in the folder from which the copy was taken

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `down` and `up` (crates/whatif/src/clustering/local.rs) look for processes by the absolute paths in cluster.json, and not under `--data`.

**Fix.** None yet.

**Test.** `bugs/long/faults/cluster_down_on_a_copy_stops_the_original.py`, which is expected to fail.

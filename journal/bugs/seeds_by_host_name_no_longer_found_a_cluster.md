# A new cluster waits for `cluster init` if a seed is spelt otherwise than its `--peer`

State: mended
Class: refused
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** Three empty nodes all ran, two of them given as `localhost:PORT` among the seeds, and founded nothing. Version 0.4 did.

**Cause.** A cluster now [founds itself only if every seed says that it is new](lost_zone_founds_a_second_cluster.md). A node's certificate has only the host of its `--peer`, so it cannot answer under another name.

**Fix.** The founder looks up a seed that seems to be missing, and its callers. The seed counts if all its addresses are callers', leaving out those of an IP version that no caller uses.

**Test.** `a_seed_under_another_name_counts_if_that_leads_only_to_founders` in `simulation/voting.rs`.

**Cost.** None.

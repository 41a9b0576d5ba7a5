# After a cluster grows past 24 nodes, files that no name lists are never repaired, and an open transaction loses them

State: mended
Class: lost
Found by: a tester (a model) of zones and etcd

**How it showed.** Twelve nodes grew to 25, and then to 26. With a temporary table, the cluster never became whole. With a transaction that read a superseded version, it called itself whole while four of the first nodes were emptied one at a time, and the transaction then got `WI002`.

**Cause.** The map forgets a shard's former holders once the named files have moved. Other files stayed behind, outside their likely places. A file with no copy in those was taken for lost, so it was neither copied nor counted as missing.

**Fix.** Such a file is searched for on all nodes (`Replicator::keep_repairable`). If any has it, it counts as missing until its shard's holders have copies.

**Test.** `reading::what_no_name_lists_is_repaired_after_its_shard_has_gone_to_another_group`.

**Cost.** A file that is in use and truly lost is searched for in each pass of repair. Searches share their sweeps.

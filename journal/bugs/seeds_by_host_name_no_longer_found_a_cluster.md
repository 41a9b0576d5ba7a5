# A new cluster waits for `cluster init` if a seed is spelt otherwise than its `--peer`

State: open
Class: refused
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** Three empty nodes all ran, two of them given as `localhost:PORT` among the seeds, and founded nothing. Version 0.4 did.

**Cause.** A cluster now [founds itself only if every seed says that it is new](lost_zone_founds_a_second_cluster.md). A seed under another name is not counted, probably since its certificate lacks that name.

**Fix.** None yet. Spell each seed as its `--peer`, or send `whatif cluster init`.

**Test.** `bugs/open/refused/seeds_by_host_name_no_longer_found_a_cluster.py` is expected to fail.

**Cost.** None.

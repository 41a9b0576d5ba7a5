# The only seed, emptied while all other nodes are off, answers from an empty cluster and acknowledges writes that are then gone

State: open
Class: lost
Found by: not recorded

**How it showed.** It gave `42P01` for one of the cluster's tables, and acknowledged a new one.

**Cause.** Without `--nodes`, a lone seed with an empty folder cannot tell this from a first start.

**Fix.** None is possible while that command line founds a cluster. Take two histories. In one, a node is started for the first time, as its
own only seed and with an empty folder. In the other it had founded a cluster, four nodes joined, all were turned off, and its folder was
emptied. In both it has the same flags, the same credentials and an empty folder, knows no other address, and is called by nobody for as long
as one likes. So it does the same in both, and in the first it must found a cluster and acknowledge writes.

No note outside the folder helps, wherever it is kept. In a third history the operator has emptied *every* folder, to start afresh with the same
commands. The seed's machine is then as in the second, byte for byte, and must found a cluster. A second reader found no hole in this.

These were considered, and fail:

- To note the cluster in the credentials folder. That may be read-only, a replaced machine gets a fresh copy, and a cluster that is started
  afresh on the same credentials would be refused.
- To listen for longer, or to wait for a second node. The others may be off for any time, and a cluster of one node must serve.
- To merge the two catalogs. They can give one name to two things, and have different shards.

What holds is that nothing is deleted, and that the seed says so. When the others call, its voter stops (`seed_founds_while_its_cluster_is_off`).
Its log used to advise an empty folder, which would have destroyed the writes. It now says that the folder has what the other cluster lacks, and
must be kept: started out of the others' reach, it serves those writes again. With `--nodes` or several seeds it does not found.

**Test.** `bugs/open/lost/only_seed_founds_anew_while_all_are_off.py`, which also reads the write from the seed's folder afterwards.

**Cost.** None.

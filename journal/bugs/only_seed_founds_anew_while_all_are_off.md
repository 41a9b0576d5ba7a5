# The only seed, emptied while all other nodes are off, answers from an empty cluster and acknowledges writes that are then gone

State: mended
Class: lost
Found by: not recorded

**How it showed.** It gave `42P01` for one of the cluster's tables, and acknowledged a new one.

**Cause.** Without `--nodes`, a lone seed with an empty folder cannot tell this from a first start.

**Fix.** Fewer than three founders [wait for `whatif cluster init`](../asking-the-operator.md). Nothing less would do: at a first start and after the loss,
the seed has the same flags, the same credentials and an empty folder, and nobody calls it.

These were considered, and fail:

- To note the cluster in the credentials folder. That may be read-only, a replaced machine gets a fresh copy, and a cluster that is started
  afresh on the same credentials would be refused.
- To listen for longer, or to wait for a second node. The others may be off for any time, and a cluster of one node must serve.
- To merge the two catalogs. They can give one name to two things, and have different shards.

If an operator runs `init` there by mistake, nothing is deleted, and the seed [stops when the others call](seed_founds_while_its_cluster_is_off.md).

**Test.** `asking::two_empty_founders_wait_for_init_which_never_founds_a_second_cluster`, and `bugs/mended/clusters/only_seed_founds_anew_while_all_are_off.py`.

**Cost.** One command, once, for a cluster of one or two founders.

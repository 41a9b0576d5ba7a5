# The only seed, emptied while all other nodes are off, answers from an empty cluster and acknowledges writes that are then gone

State: open
Class: lost

**How it showed.** It gave `42P01` for one of the cluster's tables, and acknowledged a new one.

**Cause.** Without `--nodes`, a lone seed with an empty folder cannot tell this from a first start.

**Fix.** None, short of refusing a command line that founds a cluster today. `seed_founds_while_its_cluster_is_off` stops it
once the others call. With `--nodes` or several seeds it does not found.

**Test.** `bugs/open/lost/only_seed_founds_anew_while_all_are_off.py`.

**Cost.** None.

# A wiped seed that founds a cluster during a blackout keeps the true one from starting

State: mended
Class: lost
Found by: not recorded

**How it showed.** The only seed came back first, and empty. The other four then exited, and it went on answering from its own catalog.

**Cause.** They took the etcd at their voter's address for their own, and refused it as another cluster's.

**Fix.** No request goes to an address at which a stranger has answered, and a voter stops as soon as more strangers call on it than its
cluster has nodes. Until they call, the seed cannot know: give `--nodes`, or several seeds, and it does not found at all.

**Test.** `bugs/mended/clusters/seed_founds_while_its_cluster_is_off.py`.

**Cost.** None.

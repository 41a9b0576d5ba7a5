# A node that nobody had retired exited with success, as if it had been

State: mended
Class: faults
Found by: a second reader

**How it showed.** A second reader restored etcd from a backup that lacked only the node's admission.

**Cause.** A node took being off the map for having been struck off.

**Fix.** It has been struck off only if the map has known its number. Otherwise it asks to join again, and its folder gets its new number.

**Test.** `a_node_whose_admission_is_forgotten_joins_again` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.

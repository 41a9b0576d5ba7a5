# With `--etcd`, the nodes of a second cluster, with other credentials, joined the first

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** They were given shards, and made an administrator in the first cluster.

**Cause.** Whoever wrote a heartbeat was admitted.

**Fix.** The cluster's key holds a digest of its authority. A node with another one, whose folder is not the cluster's,
exits before it writes anything, and the controller admits none. This guards against a mistake: whoever can write to
etcd itself is still trusted.

**Test.** `together::a_node_with_other_credentials_is_turned_away`.

**Cost.** None.

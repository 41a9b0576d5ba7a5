# A restore that was tried out on an etcd of its own made the original answer with its rows

State: mended
Class: wrong
Found by: a tester of [the fix for copied folders](restore_drill_takes_the_originals_rows.md)

**How it showed.** With `--etcd`, a snapshot of etcd was started apart, with three nodes at new addresses. After an `UPDATE` there, the original's nodes gave the sum of the
updated rows. Afterwards they refused writes until `whatif cluster recover`, since their catalog seemed to have gone back in time.

**Cause.** The copy has the cluster's id, and its map has the original's nodes as up. So they got its notices, and believed them.

**Fix.** At first a notice was declined if the map lacked its sender's address. That [was not enough](etcd_drill_at_a_dead_nodes_address.md), and its incarnation counts now.

**Test.** `simulation::senders::no_notice_is_taken_from_a_node_that_runs_on_a_copy_of_the_catalog`.

**Cost.** One optional field in a notice. With `--etcd`, a write through a node that has only just joined can wait until the others' next heartbeat, 1.5 s in a small cluster.

# After a loss, the lost node's shards are led by nodes that lack them, and answered without circuits

State: mended
Class: slow
Found by: reading, after the operator's hour on 200 machines

**How it showed.** From 22 s after a rack's loss until repair had ended, a fifth of first requests were declined, and circuits were built twice.

**Cause.** An empty place in a shard's list of holders went to a node without a copy, also if it was the first.

**Fix.** [A survivor takes the first place](../after-a-loss.md).

**Test.** `a_lost_nodes_shards_go_to_as_many_that_have_them` and `a_racks_work_stays_with_nodes_that_have_its_shards` in `cluster`.

**Cost.** None. As many copies move as before.

# A percentile of a large group is found on one node

State: open
Class: slow
Found by: timing the operator's hour on four nodes

**How it shows.** `with_demand` of `scale/tariffs.toml` took its coordinator 0.7 s for 200,000 customers, and the other nodes next to nothing. It was not tried with 50 million.

**Cause.** A percentile is a window, and all rows of a partition go to one node. A grand total is one partition.

**Fix.** In part: repeated values are now counted first. Selecting across shards, in rounds that narrow a range, is not built.

**Test.** `bugs/open/slow/percentile_of_a_large_group_is_on_one_node.py`.

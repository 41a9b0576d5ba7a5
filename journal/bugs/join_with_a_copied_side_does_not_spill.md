# A join whose smaller side had few rows but many bytes got `53200`

State: mended
Class: refused
Found by: a tester (a model) of memory

**How it showed.** Two tables of 900,000 rows and 300 MB were joined off their key on a node of 1 GiB. That failed at once, and was answered under `gather_limit_rows = 0`.

**Cause.** A side is copied to every shard if its rows are few, and the copy must fit a quarter of the memory.

**Fix.** If it does not, the plan is staged again with all its shuffles (`Dataflow::gathered_or_shuffled`). That goes for queries, reruns and `INSERT … SELECT`, but not for the term queries of a capture.

**Test.** `limits::a_join_of_long_rows_is_shuffled_if_no_side_can_be_copied` in `session`.

**Cost.** The first attempt is wasted.

# A join off the key that takes 18 s on 24 machines did not end in 150 s on 999

State: open
Class: slow
Found by: capturing `who_calls_whom` with 15 million calls a node

**How it shows.** The capture ran into its timeout, and the cluster went on.

**Cause.** First of all a change of plan. On 24 machines the 1.2 million customers are copied to every node, which takes 3.3 s. From 4 million on, all calls are shuffled. With 10 million customers
the same 24 machines take 15 s, and 31 s while one host is slow: four rounds each wait for their slowest, and every row is stored three times. Neither the two hops nor the key's skew is a cause.

**Fix.** In part. If the side that would be shuffled has few values of the key, only their partners are copied (`with_partners_only` in `algebra/src/stage/join.rs`). Written by hand, that took 1.1 s on those machines.
It gains so much because this data has only 10,007 called numbers. **With a million or more, the calls are still shuffled.** To aggregate before the join gained nothing, and to copy all customers took over 60 s.
It has not run on 1,000 machines.

**Test.** `python -m scale.hour setup`, on about 1,000 machines.

# A join off the key that takes 18 s on 24 machines did not end in 150 s on 999

State: open
Class: slow
Found by: capturing `who_calls_whom` with 15 million calls a node

**How it shows.** The capture ran into its timeout, and the cluster went on.

**Cause.** Not isolated. Nodes were half idle, so rounds probably wait for their slowest. The data's `called_id` has only 10,007 values, which gives some nodes twice their share.

**Fix.** None yet. Distribute large tables by the key on which they are joined.

**Test.** `python -m scale.hour setup`, on about 1,000 machines.

# Five nodes with two down refuse writes

State: inherent
Class: faults
Found by: the promise check

**How it showed.** Reads go on, and writes get `WI002`. The exception (E2) was written down after seeds 23, 24, 33 and 42 had lost acknowledged loads.

**Cause.** It is the price of that fix: a write is acknowledged only while four of five voters are in touch.

**Fix.** None is known. A write that only three voters have would not outlive two silent voters and an old disk.

**Way round.** Start, add or retire a node. Seven nodes can replace two voters by themselves.

**Test.** `bugs/long/faults/five_nodes_with_two_down_refuse_writes.py`.

**Cost.** None.

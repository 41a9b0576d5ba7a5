# A rerun shows now one and now the other of two equal values

State: open
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** A group has both `0` and `-0`, or `1.0` and `1.00`. On three nodes, 21 reruns of one scenario gave both, as its key and as its `min`.
The answers from terms did not vary. PostgreSQL may give either, but a capture is to give the same each time.

**Cause.** Of equal values `min` keeps the last, as PostgreSQL does, and the shards' results are merged as they arrive.

**Fix.** None was built. A fixed preference in the fold would differ from PostgreSQL where the order is given, as in `VALUES`.
A node does merge its own shards in their order: 120 reruns on a lone node never varied, and 4 of 6 scenarios did on three. But nodes and relays combine their shards before they send them,
and which shards a node gets depends on the coordinator, the load and the faults. So sorting what arrives would hide this only on a quiet cluster. A true order needs each shard's groups sent apart, or a shard's number in each `min`.

**Way round.** Cast to `numeric(p, s)`, or add 0 to a float.

**Test.** `bugs/open/wrong/rerun_shows_either_of_two_equal_values.py`.

**Cost.** None.

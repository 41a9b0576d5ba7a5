# A rerun shows now one and now the other of two equal values

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** A group has both `0` and `-0`, or `1.0` and `1.00`. On three nodes, 21 reruns of one scenario gave both, as its key and as its `min`.
The answers from terms did not vary. PostgreSQL may give either, but a capture is to give the same each time.

**Cause.** Of equal values `min` keeps the last, as PostgreSQL does, and the shards' results are merged as they arrive.

**Before 0.6.** None was built. A fixed preference in the fold would differ from PostgreSQL where the order is given, as in `VALUES`.
A node does merge its own shards in their order: 120 reruns on a lone node never varied, and 4 of 6 scenarios did on three. But nodes and relays combine their shards before they send them,
and which shards a node gets depends on the coordinator, the load and the faults. So sorting what arrives would hide this only on a quiet cluster. A true order needs each shard's groups sent apart, or a shard's number in each `min`.

**Fix.** `min` and `max` go by [a fixed order of spellings](../equal-values.md), wherever they are computed or merged.

**Test.** `golden/equal_values.slt`, which reads several shards, and `exact/tests/it/twin.rs`.

**Cost.** Over an unsorted table they may show another spelling than before.

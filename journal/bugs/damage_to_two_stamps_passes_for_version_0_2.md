# A catalog that had lost a name, and the same writes of two stamps, was believed

State: mended
Class: lost
Found by: not recorded

**How it showed.** It is what remained of `rolled_back_stamp_passes_for_version_0_2`. With a name taken out of an
operator's own etcd, and one write off both `state/stamp` and `state/countersign`, the nodes said that the table does not
exist. From reading, one lost write of `stamp` was enough on a lone node that had run version 0.2.

**Cause.** The stamps are then just as a node of version 0.2 leaves them when it drops the table, and they alone were asked.

**Fix.** The excuse also needs a sign that an earlier version has run, which no loss can make: its heartbeat, or the key `state/mixed`
(`catalog/mixed.rs`). Whatever erases such a heartbeat stamps that key in the same transaction, as does the enactment of a proposal
of version 0.2. The controller removes it a round or two after the last such heartbeat, once the ledger has every change.

A note that version 0.2 has gone for good was considered. It could be lost with the rest, and would have forbidden going back.

While a node of an earlier version is a member, the damage still cannot be told from its change. The fixes hold once every node has them.

**Test.** `no_damage_to_the_stamps_passes_for_version_0_2_once_that_has_gone` in `simulation::catalogs`. The tests after it hold
that no sound catalog is refused. The tests that stand in for version 0.2 now send its heartbeat too.

**Cost.** An optional field in each heartbeat, and a key during an upgrade. A node that finds the stamps so also reads all heartbeats.

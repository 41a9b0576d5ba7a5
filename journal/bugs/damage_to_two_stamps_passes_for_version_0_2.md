# A catalog that has lost a name, and the same writes of two stamps, is believed

State: open
Class: lost

**How it showed.** It is what remains of `rolled_back_stamp_passes_for_version_0_2`. With a name taken out of an
operator's own etcd, and one write off both `state/stamp` and `state/countersign`, the nodes say that the table does not
exist. From reading, one lost write of `stamp` is enough on a lone node that has run version 0.2.

**Cause.** That is exactly what the catalog holds after a node of version 0.2 has dropped the table, and such nodes may
run beside this version.

**Fix.** A third stamp made it take three coinciding faults and not two. Further stamps would only add one each.
Untried: the ledger could note for good that no member runs 0.2 any more, which would forbid going back to that version.

**Test.** `bugs/open/lost/damage_to_two_stamps_passes_for_version_0_2.py`.

**Cost.** None.

# A catalog that had lost a name, and one write of the ledger's stamp, was believed

State: mended
Class: lost
Found by: a second reader

**How it showed.** A second reader took a name out of an operator's own etcd, and one write off `state/stamp`. The nodes
then said that the table does not exist, and so took its files for garbage. It is what remained of
`lost_stamp_turns_the_ledger_off`.

**Cause.** Stamps that differ by a few writes are what a change by version 0.2 leaves, and after one the digest is made anew.

**Fix.** There is a third stamp, `state/countersign`, and the ledger notes both gaps between the three. Versions 0.2 and 0.2.1
only ever widen those, and a lost write of either old stamp narrows one. The digest is then checked as usual. A gap could also
narrow if the controller noted a change that the catalog had forgotten, so it tidies only by a view that is too recent for that.

Two things still passed for version 0.2, if names were damaged too: the same writes lost from both outer stamps and not from the one
that is stored between them, and a lost write of `stamp` on a lone node that has run version 0.2, which starts that count again.
See [damage_to_two_stamps_passes_for_version_0_2](damage_to_two_stamps_passes_for_version_0_2.md).

**Test.** `one_lost_write_of_a_stamp_is_not_taken_for_a_change_by_version_0_2` and
`a_change_by_version_0_2_that_the_catalog_forgets_is_no_damage` in `simulation::catalogs`.

**Cost.** One more empty key in each change of the state, and an optional field in the ledger. While nodes of version 0.2.1 write,
the controller rewrites the ledger up to once a second.

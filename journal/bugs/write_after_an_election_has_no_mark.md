# A recovery overlooked a write that was acknowledged just after an election

State: mended
Class: lost
Found by: not recorded

**How it showed.** One of five nodes was cut off, and `whatif cluster recover` was run through it. Among the other four the lead
was moved, and a row was inserted at once. When the cut healed there was no dispute, and the row was gone.

**Cause.** A mark names a reign, which the new leader's node notes up to a second after the election. Until then a margin was
found without a mark, so no node was a witness of the write.

**Fix.** There is no margin until the reign is noted (`voters/margin.rs`). A writer goes on without a mark only under a leader of version 0.2,
which notes none, or after 10 s, as when the history's record is damaged. The same case now ends in a dispute.
The 10 s begin again with any other term, since a recovery may lower it.

**Test.** `a_margin_just_after_an_election_has_a_mark_of_the_new_reign` and
`a_reign_is_awaited_though_one_of_a_higher_term_was_before_a_recovery`, there.

**Cost.** A write just after an election waits for the leader's next round: 1.1 s in place of 0.2 s in that case.

# `cluster recover` gives up a side unasked, if that was recovered again since its last write

State: mended
Class: lost
Found by: a tester (a model) of backups and recoveries

**How it showed.** Half of a cut cluster was recovered, took a table, and was recovered again after a power cut. When the halves met, the command went on from the other, and said that it had every acknowledged change.

**Cause.** Only a mark of a side's present epoch counted as something to lose. And the report counted as kept what the other side had settled.

**Fix.** A mark of any epoch counts, if the other side's history lacks it (`has_something_to_lose` in `voters/dispute.rs`). The report counts only the side that goes on.

**Test.** `a_side_is_given_up_only_by_name_though_it_was_recovered_since_its_last_change`, beside it.

**Cost.** None.

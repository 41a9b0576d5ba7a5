# On six nodes, the successor of a voter whose disk stalls is promoted and removed again and again

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** The stalled voter was never replaced, and every write took ten seconds.

**Cause.** An ailing voter was to go only while there was a spare node. Promoting the last spare ended that, so the successor was removed as one too many.

**Fix.** It also goes while there are more voters than are wanted.

**Test.** `voting::the_only_spare_node_keeps_the_vote_of_one_that_ails`.

**Cost.** None.

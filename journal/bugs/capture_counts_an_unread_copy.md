# A capture was acknowledged with two good copies of a file that it pins

State: mended
Class: lost

Found by: a second reader of the trees of lists, before their release

**How it showed.** A table's file was damaged while its node was down. The node came back, a capture pinned the table, and the two other holders were lost. No good copy was left.

**Cause.** A holder that had just started vouched for files by their lengths, so that no commit would wait for it.

**Fix.** It reads them first. [The cost](../manifests.md) falls on the first capture after a restart.

**Test.** `a_pin_survives_two_losses_though_the_third_holders_file_was_damaged_while_it_was_down` in `cluster/src/simulation/trees.rs`.

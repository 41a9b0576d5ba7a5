# An analyst's tiny captures filled every node's memory for good

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** A few hundred captures of one long constant took a node to twice its limit, and again after a restart.

**Cause.** Every node keeps every definition, and only each one's size was bounded.

**Fix.** All together have a sixteenth of the committing node's limit, and no user more than two thirds of what the others leave
(`tables/src/definitions.rs`). What does not grow is never refused.

**Test.** `governing::stored_definitions_are_bounded_together`.

**Cost.** A new capture or scenario adds up the sizes of all names. Those that commit at the same moment do not see each other,
and a folder that is over the bound already is still read whole.

# One file that could not be removed, or a deleted quarantine, stopped a node's repair for good

State: mended
Class: lost
Found by: a second reader

**How it showed.** On one node of five, `store/quarantine` was deleted, or one file of a dropped table could not be unlinked. The node then lost
some copies, and never fetched them. It stayed `up`, and twelve files stayed on two copies. In the simulation it could not retire either, a folder of
segments that could not be listed did the same, and scrubbing never got past a file that could not be opened.

**Cause.** Any error of the disk ended a pass of repair, and listing and collecting come before fetching. The watchdog's probe does neither.

**Fix.** Collecting, shedding and scrubbing go on past a file that fails, and a pass goes on without the quarantine's list. A deleted quarantine is
empty, and is made again. After a pass that could not list the segments the probe lists them too, so that such a node becomes ailing. A retiring
node does not hand over its garbage.

**Test.** `cluster/src/simulation/bad_files.rs`, and `a_quarantine_that_was_deleted_is_empty_and_is_made_again` in `store/tests/it.rs`.

**Cost.** None.

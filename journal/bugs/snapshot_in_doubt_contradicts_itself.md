# A snapshot that was taken in doubt found a table, and yet said that there was none

State: mended
Class: wrong
Found by: a reader of the code

**How it showed.** From reading, and then in the simulation. A commit leaves out the drop of a name that its snapshot
lacks, so a block could report a `DROP TABLE` that it never made.

**Cause.** Only `Names::get` took a change into account that had been in doubt and turned out to be made.

**Fix.** Once it has, `contains` and `agrees_on` do too.

**Test.** `simulation::forgetting::a_snapshot_that_was_taken_in_doubt_can_be_read_once_that_is_settled`.

**Cost.** None.

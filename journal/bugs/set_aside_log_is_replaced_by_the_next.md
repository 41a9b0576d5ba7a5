# A log that was set aside with acknowledged changes is deleted when the next is set aside

State: mended
Class: lost
Found by: a second reader

**How it showed.** A second reader found it in the code. A second recovery, or a crash just after a log was set aside, has the node set another
aside as refuted.

**Cause.** Both had the name `set-aside-refuted`, and the later took the place of the earlier.

**Fix.** They are numbered, and none is deleted.

**Test.** `a_refuted_log_does_not_take_the_place_of_another`.

**Cost.** Each keeps its room until an operator deletes it.

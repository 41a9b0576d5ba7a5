# `whatif.health` counts a rotten copy until something reads it

State: open
Class: wrong
Found by: the promise check, with its first episode of rot

**How it showed.** A bit flips in one of a file's three copies, and `under_replicated` stays 0. Two losses may then leave no sound copy. No damage reaches an answer. The list of promises admits it (E8).

**Cause.** Rot leaves no trace. The scrub reads 8 MB a second, and rests ten minutes before each pass (`cluster/src/replication/repair.rs`).

**Fix.** None can find it at once. Health could tell how long ago every copy was last read.

**Test.** `bugs/open/wrong/health_counts_a_rotten_copy.py`.

**Cost.** None.

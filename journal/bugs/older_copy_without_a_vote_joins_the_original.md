# The backup of a node without a vote still joined the original, if an older version had last run it

State: mended
Class: lost

Found by: the author of [the fix for other folders](restore_drill_takes_the_originals_rows.md)

**How it showed.** A copy of such a folder was started at another address, as its own only seed. It joined the running original, and would have let in the copies whose seed it was.

**Cause.** The folder has no `voter/home`, and no seat that tells its address. So it was taken to be where it had been.

**Fix.** Such a folder starts at once if its address or a seed is a voter that it knows. Otherwise it stays silent until a seed answers as a node of its cluster, or
the map in one of those voters has a node at its address. The same holds if the record is damaged.

Those guesses have since given way to [`--moved-from`](../asking-the-operator.md) (`cluster/src/moving.rs`). Only the wait for a seed stays.

**Test.** `bugs/mended/older_copy_without_a_vote_joins_the_original.py`.

**Cost.** At its first start on this version, a node without a vote waits if no seed answers and every voter that it knows has been replaced. The new voters once found it
by calling. Its log says to add a living node to `--seeds`.

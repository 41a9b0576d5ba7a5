# Backups that were tried out at other addresses joined the original, and took its rows with them

State: mended
Class: lost

Found by: a tester

**How it showed.** Copies of all five folders were started at new addresses, with only each other as seeds. They joined the running original and got half of its shards,
whose old copies it deleted. When they were thrown away, two tables had lost rows, and one of them was in no backup.

**Cause.** A folder called the voters that it remembered, whatever its seeds, and joined as a new node.

**Fix.** A folder records its address and its seeds in `voter/home`. If it is started at another address and with none of those seeds, it neither listens nor calls a voter
until one of its new seeds answers as a node of its cluster. A voter's folder without that record goes by its seat.
If the seeds run as another cluster, the node exits and says so, as before.

[An older folder of a node without a vote](older_copy_without_a_vote_joins_the_original.md) was mended later. [A copy with the original's seeds](copies_with_the_originals_seeds_take_its_rows.md) still joins.

Those guesses have since given way to [`--moved-from`](../asking-the-operator.md) (`cluster/src/moving.rs`). Only the wait for a seed stays.

**Test.** `bugs/mended/clusters/restore_drill_takes_the_originals_rows.py`.

**Cost.** One small file. A node that moves, and whose seeds are all new, needs a living node among them. It once found its cluster without.

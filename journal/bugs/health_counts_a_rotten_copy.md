# `whatif.health` counts a rotten copy until something reads it

State: inherent
Class: wrong
Found by: the promise check, with its first episode of rot

**How it showed.** A bit flips in one of a file's three copies, and `under_replicated` stays 0. Two losses may then leave no sound copy. No damage reaches an answer. The list of promises admits it (E8).

**Cause.** Rot leaves no trace. The scrub reads 8 MB a second, and rests ten minutes before each pass (`cluster/src/replication/repair.rs`).

**Fix.** No program can tell of rot before it reads the block, so health cannot be right at every instant. What was wrong is that the time had no bound. The scrub kept no place, so restarts could keep it from the last files, and it could be served from the kernel's cache.
Now a file counts only within a stated period of being written, first read or scrubbed: seven days, or `--verified-within-s`. Whoever asks about an older one has it read again. The scrub reads from the disk, saves its place every minute, and goes fast enough for a pass in a quarter of the period (`cluster/src/replication/scrub.rs`).

We had rejected this, since `under_replicated` would never be 0 on a large store. That holds only for a period that is shorter than a pass.

**Test.** `a_file_counts_only_within_the_period…` in `store/tests/it.rs`, `scrubbing_reaches_the_last_file…` in `cluster/src/simulation/bad_files.rs`, and `bugs/mended/health_counts_a_rotten_copy.py`. That script now gives its nodes a period of 10 s, and waits its 20 s as before.

**Cost.** A store of over 1.2 TB is scrubbed at more than 8 MB a second. Within the period, a rotten copy still counts.

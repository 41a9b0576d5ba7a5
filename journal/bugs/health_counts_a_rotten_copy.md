# `whatif.health` counts a rotten copy until something reads it

State: open
Class: wrong
Found by: the promise check, with its first episode of rot

**How it showed.** A bit flips in one of a file's three copies, and `under_replicated` stays 0. Two losses may then leave no sound copy. No damage reaches an answer. The list of promises admits it (E8).

**Cause.** Rot leaves no trace. The scrub reads 8 MB a second, and rests ten minutes before each pass (`cluster/src/replication/repair.rs`).

**Fix.** None is possible. Take two runs that differ only in that a bit flips after a copy was last read. No call of the node's returns anything else in the
second until it reads that block again, so health gives one answer in both. If that is 0 it is wrong in the second, and otherwise in the first. That holds however late
the last read is, also if health itself makes it. One can only shorten the time:

| Way | Why not |
|---|---|
| Health reads every copy | A terabyte takes over half an hour at 500 MB a second. A node has 2 s to answer, and metrics ask every 5 s. |
| Health reads what it can in those 2 s | The script's one small table would pass, and no store of a real size. |
| Count only copies that were read lately | `under_replicated` would never be 0 on a large store, which is as wrong. |
| Scrub without rest | A pass over a terabyte takes 35 hours, of which the rest is ten minutes. |

**Test.** `bugs/open/wrong/health_counts_a_rotten_copy.py`.

**Cost.** None.

# The first answers after a restart

**The problem.** No byte of a segment is used before it has been checked against the hash in its name, and a new process has
checked nothing. On 200 machines, scenarios that fan out took up to 6.7 s for a minute after a restart. With 5 KB rows, the first
rerun read all 15 GB of a table of which it needed 200 MB; a node's 75 GB would have taken minutes.

These are two problems. A scenario reads most of each segment that it opens, so it must hash them, but only once. A rerun reads little.

## Scenarios

The code showed that forty scenarios which wanted one segment each hashed it, on threads of their own, while repair hashed
all the node's other files beside them. Since 848ee62 the first reader verifies a segment and the others wait for it, and repair
puts each file off, by half a second at most, while there are readers. Repair does not share the readers' turn: its
thread has the lowest priority, and a scenario must never wait for it.

One node on one core of a busy machine, with six copies of `revenue_fine` (500 MB) dropped from the page cache, and forty analysts
who send `touch_every_term` flat out from the moment that it listens. The longest wait, in ms:

| | Warm | Three restarts |
|---|--:|--:|
| 9cee608 | 1,329 | 2,776; 2,544; 2,887 |
| fdccea5 | 676 | 1,253; 2,117; 1,736 |
| … again, under the profiler | 624 | 1,010; 1,720; 1,598 |

The scans themselves became twice as quick between those commits, so what counts is the excess: from 1.2 to 1.6 s, down to between 0.4 and 1.4.
Reading and hashing are now 0.12 s of it. Most of the rest is the kernel handing a new process its memory. That disk delivers 2 GB a second,
so this trial says little about giving way to readers, which is reasoned and not measured.

## Reruns

| Option | |
|---|---|
| Remember on disk what has been verified | Not built. It would trust a file that was damaged while the node was down. |
| Parquet's own checksum for each page | Not built. It has 32 bits, leaves the footer out, and is not tied to the segment's name. |
| A hash for each column, in the manifest | Not built. Every node keeps every manifest. |
| Keep the hash tree's values for blocks of 64 KiB beside the segment | 848ee62. |

BLAKE3 is a tree already, so names and formats stay as they were, and the extra file needs no trust and no sync
(`store/src/checksums.rs`). A reader verifies the footer and its columns *before* it reads, and not as it reads. So damage is met where it
always was, before any row has left, and takes the same way to a fresh copy. Columns that are most of a file are verified with the whole, which is remembered.

A million calls with 5,000 bytes of padding, dropped from the page cache, three runs each:

| Start and first rerun | ms | MB read |
|---|--:|--:|
| 9cee608 | 2,200; 2,279; 2,078 | 5,015 |
| fdccea5 | 248; 249; 245 | 310 to 339 |

By the share that a warm node reads, the query needs about 70 MB of that. The rest is probably repair's, which has begun by then.

**What stays.** Repair still reads every file once after a restart, and `whatif.health` counts a copy as missing until then. It must:
someone who sees 0 there may take two more nodes away.

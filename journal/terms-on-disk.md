# Terms that do not fit in memory

**The problem.** A run opened all segments of its shards whole before it began. So a scenario was refused once one shard's terms passed the memory, and columns that nobody read took as much room as any.

**The choice.** A segment of a MiB or more is read by pieces, a column or a dimension each, when the scan gets to it. The store already verified blocks of 64 KiB, so no format changed.
Pieces are kept and evicted one by one. Mapping the files was not tried: a damaged page could reach an answer, and a read error would kill the process.

The read blocks its thread. Making the executor asynchronous would have spared that only where a copy must be fetched in mid-scan.

## Numbers

One node with 256 MiB and four shards, with files in the page cache, on a busy machine. The scenario reads nearly every column. Each figure is from one run.

| | Segments kept whole, or else read by column | Kept by piece, and runs wait for room |
|---|--:|--:|
| 65 MiB of terms | 53 ms, 25 MiB read | 39 ms, 6 MiB read |
| 657 MiB of terms | 1,613 ms, 484 MiB read | 1,413 ms, 448 MiB read |
| … eight at a time | 6 of 15 refused; 387 MiB resident | none refused; 258 MiB resident |
| … a change to one call | 641 ms | 856 ms |

We had guessed that permits would bound the runs that hold a segment. Long runs share a core, so they do not.

That is 320 MiB/s, and a term on disk costs 3.7 times one in memory, so a quick disk is not the limit. We had guessed that the cause was putting ids into the order of the rows, and made that cheaper for little gain.
Over a third of the profile is the kernel mapping and unmapping pages, since so small a node gives freed memory back at once. Reusing the buffers is untried.
A selective scenario still reads whole columns. A window or a streamed aggregate holds one shard's columns, and goes to the table executor if those do not fit.

## Captures that nobody asks

A node now forgets their decoded polynomials, and keeps no second copy of the encoded ones. With 1,000 captures a lone node had 209 MiB allocated in place of 372.
But its resident memory was 617 MiB, or 2.8 times that with 100, where we wanted 1.5. Manifests and entries stay, and two thirds of what is resident is not allocated.

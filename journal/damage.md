# Damage under a running node

**The problem.** A segment was hashed once a process, and again only if its file's length or `ctime` changed. Terms were then
mapped, and Parquet was read by path. So a bit that flipped without a trace reached the answer: an outside review got 12 wrong
answers from 150 flips, with two good copies at hand. Watching `ctime` was the wrong idea, and the second mending of it
(`faults.md`, 1). A check is worth something only for the very bytes that are then used.

**What we do.** Every read copies, then checks the copy. Parquet is checked in blocks of 64 KiB as the scan asks for them, and on a
mismatch the file handle fetches another copy and goes on, so no stage starts again. That removed the seals, the stages' retries,
and the rule that a lent file is not shed. Terms are checked when they are read into memory, and not again.

Figures are CPU time on a busy machine, for Larkspur's 15 million calls and `revenue_fine` (86 MB of terms). `touch_every_term` took
25 ms at 7c01512.

| For terms | Adds to each scenario | |
|---|--:|---|
| Keep the mapping, and check it with BLAKE3 at each use | 25 to 26.5 ms | Doubles the scenario. Bytes can still change between check and use. |
| The same with CRC-32 | 17.6 to 18.4 ms | Little better: it is a second pass over memory. |
| **Own a verified copy** | 0 | The terms count as heap, where they were page cache. |

The first two are the hash alone over 86 MB, and were not built into the product. A check folded into the kernels' own pass might be
cheaper, but every kernel would have to make it.

**What it costs.** BLAKE3 was 1.8% of the samples of a plain query and 1.6% to 2.0% of a capture's, in a build whose own crates were
optimised less; against 7c01512's times that is about 3%. In two runs the plain query's peak heap went from 48 MiB to 49 and 53,
and the capture's from 86 and 101 to 85 and 95. After a scenario, heap and mappings together were 172 MiB before and 207 after.

Terms get 3/8 of `--memory-mib`. With 128 MiB, so that about half of them fit, the scenario took 146 ms against 48 in the same build; 9% of
that was hashing. The first version had a plain LRU, under which a scan of slightly too many terms would never hit, and would push out
the small levels too. Now what is in use stays.

**What is not covered.** A fault in memory after the check. A shard whose terms alone pass the node's memory, which a mapping could page.
`whatif.health` counts a rotten copy until a read or the scrub comes across it.

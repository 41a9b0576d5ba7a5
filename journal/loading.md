# Loading tables

All figures are for Larkspur's 15 million calls (841 MB of CSV) on one core of a busy shared machine, through psql's
`\copy`, unless they say otherwise. "Scan" reads and aggregates all seven columns.

## How a segment is encoded

A table is read by every plain query and every capture, and kept three times, so both its size and its decoding count.

| Parquet settings | Commit | Bytes | Load | Scan | Plain `revenue` |
|---|---|---|---|---|---|
| Dictionaries, then plain values; LZ4 on everything | f7831a4 | 245 MB | 8.4, 9.4 s | 568, 571 ms | 885–914 ms |
| Dictionaries, then packed differences; LZ4 on text and decimals only | 9549f24 | 176 MB | 7.6, 8.4 s | 485, 578 ms | 862–952 ms |
| The same, but integers and times never have a dictionary | 023864f | 159 MB | 8.5 s | 382, 383 ms | 824–1,246 ms |

LZ4 was 13% of the plain query's profile, so dropping it was expected to speed the query up. It did not, within the
noise: unpacking costs about as much. The last row was kept for its size and its scan. The reason to try it came from a
cluster: with 48 shards a load from one client leaves pieces of 22,000 rows, most of whose ids fit a dictionary that
saves nothing, and the table took 298 MB.

The first load took 10.9 s. Much of its profile was the statistics, which made a big integer of each decimal to hash it
and a value of each text to compare it (f7831a4).

## Heavy keys

A key is split when it makes up a third of *its own shard's* buffered rows. Its share of the whole load would be the
obvious test, but a node that generates one shard's rows sees every key as many times heavier than it is. The test is
made just before a buffer is written, so the rows that revealed the key are dealt out too.

On 12 node processes, with 30 million generated calls of which one customer makes 30%, the largest of 48 shards had
677,757 rows, 1.08 times the mean, and the plain query cost the nodes between 0.15 and 0.19 s of CPU each.

## Loads that all nodes share

They run as a gather whose "shards" are parts of the input, which gives each part exactly once for nothing. A folder of
50 Parquet files with the 15 million calls took 2.2 s on 12 node processes, at 3.4 to 4.2 s of CPU each: five times the
CPU of a lone node (8.6 s), with three copies to make and a segment from every part for every shard, which compaction
then merges. That count grows with parts times shards, so files now go through [the exchange](exchange.md), and this
is left for tables without a key, and for when the exchange cannot be had. The generator has no such cost, as each part is one shard's rows.

## Damaged files

A test that damaged every seventh byte of a small Parquet file passed. Damaging every byte made the Parquet reader panic
("column start and length should not be negative"), and a panic ends a node. Its panics are now contained (6aaa52b).

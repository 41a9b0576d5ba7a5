# Tables in a lake

The rows already lie in an object store, and had to be copied in before they could be captured. Nothing below was built twice, so
the choices rest on argument, on the tests in `crates/whatif/tests/lakes`, and on one benchmark.

## What the libraries do

`iceberg` is on another Arrow than we are, and its table provider on another DataFusion. So it only decodes metadata and manifests, which needs
none of its storage layer or its tasks. `delta_kernel` replays the log and decodes deletion vectors. Both then give a list of files, and one
reader of ours takes it from there. That reader is not DataFusion's scan, which our own tables use: that one wants files of one schema with
our types, and here each file may name, order and type its columns differently. The price is that a lake's scan has no row filter, only bounds.

No choice of features spared Arrow and DataFusion a new compilation: the kernel turns on features of `url` and `uuid`, which they share.

## What a name stands for

| Option | Why, or why not |
|---|---|
| The snapshot, kept current in the catalog | Every read may have to write, an analyst's too, and none works without the catalog. |
| **The definition. Each transaction asks the lake** | A listing for each statement. A node remembers the last snapshot, so an unchanged table costs no more than that. |

A pin cannot be a second name for a manifest, as it is for our own tables, so it is a manifest of its own that lists the lake's files.
The cost of this choice is that the list travels with each stage. That will show at a hundred thousand files, and has not been measured.

## Where the rows go

A lake's rows lie by day, and terms should lie by customer. Shuffling the rows as they are read would make the rest of the plan that of a loaded
table, and cost what a load does. So any shard reads any file, and rows move at the first aggregate or window that goes by the key, or else at the end
(`algebra/src/stage/home.rs`). What moves is then filtered and partly summed, and terms without the key never move.

## Statistics

No format counts distinct values, and a capture chooses its levels by them. A sample of all columns, when a snapshot is read, would read
the wide ones that no capture needs. So a capture samples just its own columns, in four files, and a query makes do with ranges. A refresh takes no sample.

## Changed files

Iceberg and Delta give a file's length and rows, and no checksum. Listing the table to learn entity tags would cost each refresh a
request for every thousand files. But every response has the time of modification, so under a pin a file that is newer than the capture counts as changed.
The first version lacked that, and would have rerun on a file that was patched in place.

## Loading a folder again

The record of loaded files is in the table's version, so it needs no protocol of its own: it commits with the rows, and two loads that race meet in the
merge that all commits go through. It holds two hashes for each file, since every node keeps it. A file that has changed is an error, because both silent
answers are wrong: loading it doubles its old rows, and skipping it loses its new ones.

`INFER` reads text twice. Types from a sample would let PostgreSQL's own casts round a later value, or drop its time of day, without an error.

## Measured

`python -m speed lake` at 051af24: Larkspur's 15 million calls, written by PyIceberg into a folder in memory. Ours is attaching three tables, capturing
`revenue` and asking one scenario on a new node; DuckDB 2.0.1 runs the query once on the same files. Every answer was DuckDB's.
The machine had a load of over 100 on 32 cores, so the times say little, and the ratios are rough. Five runs each, in turn:

| Cores | Ours, ms | DuckDB, ms | Ratios | Median | Target |
|--:|--:|--:|---|--:|--:|
| 1 | 2,843 to 4,754 | 2,215 to 3,995 | 0.97, 1.11, 1.30, 1.29, 1.38 | 1.29 | 3 |
| 8 | 1,605 to 2,320 | 688 to 1,191 | 1.41, 2.11, 1.89, 2.33, 2.25 | 2.11 | 3 |

Attaching took 19 to 53 ms, and the first answer 4 to 35. Nothing was timed on S3 or on a cluster.

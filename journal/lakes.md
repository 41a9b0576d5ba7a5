# Tables in a lake

A company's rows already lie in an object store, and had to be copied in before they could be captured. Version 0.3 read them in place, but through 0.2's
reader of files, whose bugs have since been mended. So `COPY`'s reader moved into the crate `lake`, and the formats were put on it. Except where numbers are given,
nothing below was built twice, and the choices rest on argument and on the tests in `crates/whatif/tests/clients/lakes`.

## What the libraries do

`iceberg` is on another Arrow than we are, so it only decodes metadata and manifests. `delta_kernel` replays the log and decodes deletion vectors. Left to itself it
opens any local path and fetches any signed URL that a log names, so it reads through a store of ours. It also decodes a listed key once too often: a table at `d%41`
was read by the log of `dA`, until that store encoded them.

## Whose columns

| Option | Why, or why not |
|---|---|
| The snapshot's, as in 0.3 | Binding would need the lake, before rights are checked. Views and scenarios bind columns by id, and a capture's scenario must be bound without the lake, so after two columns swap names it could change the wrong one. `pg_catalog` would be out of date. |
| A reader writes the new columns to the catalog | Every read may have to write, and a block would fail once. A lake's writer could show a new column to all grantees. |
| **Those at creation, until `REFRESH COLUMNS`** | To everything else it is a table that is sometimes altered. The price is one statement after a change of columns. |

## Pins

A pin is a manifest that lists the lake's files. Iceberg and Delta give only a file's length, and 0.3 compared its time of writing with the capture's, which trusts
two clocks. A capture now asks for each file's version first, at one request a file. A refresh then also sees a file that was written again under an unchanged
snapshot. 0.3 refused a snapshot that Iceberg had expired; the pin needs only the files, so we do not ask.

A large pin drops its bounds, and a node is sent only the files of its own shards. Pins are not kept as trees, and do not count against their owner's share of definitions.

## Where the rows go

Any shard reads any file. Shuffling rows as they are read would cost what a load does, so they move at the first aggregate or window that goes by the key, or else at
the end (`algebra/src/stage/home.rs`). Files are dealt anew for each snapshot, so no refresh patches such terms shard by shard.

An external relation has no files of ours, so code that goes by those would find it empty. `Relation::numbered_files` asserts that nobody asks.

## Measured

Through psycopg, on one node with two cores, against DuckDB 2.0.1 on the same local files and cores. Three runs each, in turn, and every answer was DuckDB's. The
machine had a load of 150 on 32 cores, so the figures are processor time in ms, least to most. The calls have uneven customers and are partitioned by day. *Revenue* sums
a product by a short text; *one customer* filters on a column that no bound helps with.

| Table | Query | Ours | DuckDB |
|---|---|--:|--:|
| Parquet, 10,000 rows | revenue | 3–10 | 4–6 |
| Parquet, 20 million rows in 20 files | `count(*)` | 14–46 | 22–24 |
| | revenue | 547–849 | 179–213 |
| | one customer | 826–879 | 255–310 |
| | one id | 4–6 | 12–16 |
| | capturing revenue | 1,017–1,111 | |
| Parquet, 2 million rows in 2,000 files | revenue | 699–770 | 639–775 |
| | one id | 46–50 | 509–539 |
| Iceberg, 10,000 rows; 20 million | revenue | 4–6; 599–760 | 4–7; 380–428 |
| Delta, 10,000 rows; 20 million | revenue | 3; 576–638 | 4–6; 216–415 |

Attaching took 7 to 18 ms, and 229 for 2,000 files. Our footers were remembered by then; DuckDB was given Iceberg's and Delta's data files, and read no metadata.

The worst gap is threefold, on long scans. Against a loaded table, the dearest column was the text, each of whose values was searched for a NUL. Short ones are now
tested within their views. That came after the table above, and was timed only in a build at optimisation level 1: revenue went from 1,025, 1,118 and 1,147 to 780, 1,061
and 1,013, and one customer from 1,211, 1,200 and 1,133 to 1,080, 1,179 and 1,013. So it gains about a tenth, and **most of the gap stays**. The next thing to try is a row filter: a lake's scan
decodes every column of each row group that its bounds let through.

Optimised builds, nine runs each in turn at a load of 280, agree. From 4439ecf1 to b6ad5b20, between which other things changed too, revenue went from 511–682 to 377–570
(DuckDB 167–269), and one customer from 694–897 to 592–927 (DuckDB 229–334). That leaves 2.2 and 2.7 times DuckDB's medians.

A wrong guess: `count(*)` over a subquery with `LIMIT 10` took 1.5 s against 6 ms, and looked like the scan's fault. Such a limit is sorted to make it repeatable, over any table.

Nothing was timed on S3 or on a cluster.

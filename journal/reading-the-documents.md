# Reading the documents against the build

A second reader, who wrote none of the mended code, read README.md, ARCHITECTURE.md and all of `docs/` against version 0.2.2 (494245d).

## How

- **Examples.** Every SQL and Python block of the reference, the tutorial, the pandas page and the page on classes was run, and printed what is
  shown. So did the README's and the HTTP page's, on `whatif demo`.
- **Sentences.** About 170 small statements tried the forms, functions, settings, views, rights and error codes that the pages name.
  Bounds and defaults were compared with the code's constants and the help texts. A script followed every link and every path of a source file.
- **The manual.** A lone node was run with TLS off loopback, and given an old `catalog.redb` and none. Five nodes lost two, retired a dead
  one and a living one, lost three, and were recovered. Three nodes on an own etcd met an empty one and an old copy, and accepted that.
- **Refusals.** Every message in the code that 0.2 did not have was listed. Those that need an operator are in [the manual](../docs/operating.md#when-a-statement-is-refused).
- **Promises.** Each sentence that has changed since 0.2 was compared with [the list](../promises/list.md).

## What the program did not do

| The documents offer | It did |
|---|---|
| `--unreachable-timeout-s` is how long a statement waits | Wait 10 s, whatever the flag |
| `variance` and `stddev` with `DISTINCT` | Refuse them |
| Counters to alert on when they grow | Leave them out until then, so that the first growth raises no alert |
| `whatif cluster recover` lists tables and captures | List the catalog's own names for pins too |
| The age of a statement, from `pg_stat_activity` | Write it in ISO 8601 |
| PostgreSQL's errors | Skip an unused column of a materialised `WITH` |
| The same answer after a table is dropped | Refuse a subquery that counts its rows |

[journal/bugs](bugs/README.md) tells what has become of each.

## Where the documents promised less than in 0.2

This is as of 494245d. Later fixes have narrowed some of them.

| | Since 0.2 |
|---|---|
| P5 | An empty disk is "always safe", but not for the only seed while all other nodes are off. |
| P9 | The exception for `MATERIALIZED` now covers columns, and every `WITH` that PostgreSQL materialises. `LATERAL` and some subqueries have one too. |
| P13 | A subquery may lack the rows of a dropped table. A capture whose terms are in doubt after an upgrade is refused if its tables are gone. |
| P31 | "Nothing waits for a lock", but commits wait for an administrator's statement that has lost three times. |
| P39 | A session with temporary tables ends if its node is taken for dead. |
| P43 | A scenario of several seconds may wait over 2 s longer. The exception was for shuffles alone. |
| P44 | A query that is crowded out of memory may have no reply for minutes. |
| P45 | A table with a file that is lost for good takes no writes. |
| P55 | An analyst captures only in two schemas, and within a share of the disks. |
| P60 | Lines are dropped once the log's reader is 16 MiB behind. The node used to wait. |

## What was not checked

The changes from 494245d to 53c4c4a were read for their new messages and sentences, and not run.
No measured figure was made again; each now names its version. Nothing was run under systemd, on S3, in a browser or with JDBC, nor with `etcdctl`,
a full or slow disk, a dispute between two catalogs, or a node near its memory limit. Those sentences, and the remedies for their refusals, were
only read against the code. The times that the manual gives were compared with constants, and not measured. The faults of
[promises.md](../docs/promises.md) were not compared with their code one by one, nor the references of [theory.md](../docs/theory.md) with the papers.

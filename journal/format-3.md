# Format 3

## The problem

Version 0.4 stored wrong terms in three ways: an incremental refresh after a heavy key had gone, zones that only a line of
`ALLOW` used, and lakes that were misread. A mended program would go on answering from those, and an incremental refresh
would keep them. The fixes also add fields, which 0.4 would pass over and then drop. `wrong-sums.tar.gz` is a folder with such a sum:
0.4.0 answers 5,748,012 from it, where the query gives 5,752,788.

## What was weighed

| Option | Why not, or why |
|---|---|
| Freeze all records of format 2 and convert every entry, as for format 1 | Every change is a new field with a default, so the copies would be the types of today. Tables, lists and accounts would be written again for nothing. |
| Find the doubts whenever a capture of format 2 is decoded | About 15 lines, with nothing to interrupt, and restores and clones for free. But the knowledge of old mistakes would stay in `capture` for good, beside the migration that has it for format 1, and no log would name the captures to refresh. |
| **Read format 2's records as they are, and give only captures new manifests** | Chosen. One function serves the start, a manifest that turns up late, and `RESTORE`. |

`format::decode` reads formats 2 and 3. Messages are held to 3, so the two programs still refuse each other.

A capture's own record, inside its entry, has its own format byte. The migration goes by that, and `Encoded::get` refuses an earlier
one. So a capture that is renamed, granted or cloned before it was reviewed is still found, and none answers unreviewed.

## Which captures are in doubt

- **Last refreshed incrementally.** It cannot be narrowed, since the heavy keys of the versions that were followed are recorded nowhere.
- **Zones in `ALLOW`** that its recorded rules lack.
- **Over a lake.**

The last had a wrong first guess: that doubt is enough. A capture in doubt is rerun over its pin, and an Iceberg pin has the misread
partition as a NULL constant of each file, so the rerun is as wrong. Taking the constants out would leave the pin's statistics, which
were made from them. So such a column is refused in that pin, until the refresh. A partition that is truly NULL in every file is refused with it.

Every capture loses its basis, in doubt or not, so that its next refresh starts afresh.

## What it costs

A capture in doubt is rerun until it is refreshed, and each capture's first refresh costs a capture. Like any migration, this one needs as many nodes as a write.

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

The last had two wrong guesses. The first was that doubt is enough. But a capture in doubt is rerun over its pin, and an Iceberg pin
has the misread partition as a NULL constant of each file, so the rerun is as wrong. The second was to refuse a column that is NULL
in all of a pin's files. A tester then found a partition that was misread in only some, and a pin of metadata that was never committed,
from which `ALTER CAPTURE … ALLOW` made new terms without a doubt. So the pin itself is marked, and is handed to nobody, unless it is of a
named metadata file and has no NULL partition. The next tester showed the same of Delta's bounds, and of folders `1.1` and `1.10`, so those pins are marked too.

A doubt that only the log told of shut out the readers of scheduled captures, who may not rerun. So the entry has the reason, which
`whatif.captures` shows, and which makes a schedule due at once.

Every capture loses its basis, in doubt or not, so that its next refresh starts afresh.

## What it costs

A capture in doubt is rerun until it is refreshed, and each capture's first refresh costs a capture. Like any migration, this one needs as many nodes as a write.

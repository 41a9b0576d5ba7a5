# Refreshing from what changed

**The problem.** `REFRESH CAPTURE` made the whole capture again, so one more day of calls cost as much as the years before it. Version 0.3
followed appends, but captured afresh for scattered corrections, one customer's new plan, a dropped month and `best_plan`.

## The design, and what else was weighed

Only the chosen options were built here. Those marked 0.3 were built then (05bf019); the rest were dropped on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| What is maintained | Every table of terms, as a materialised view | A capture of the new rows beside the old: right only for sums |
| What a change is | Kept, removed and added rows, as in [the evaluator](evaluator.md), whose pushing down and totals it uses | The evaluator's walk itself. It holds rows on one node and samples; a refresh's rows are files. So there are two walks. |
| How a term goes | A bitmap of row places in its file's record | A list of keys (0.3), which every scan must test. Negative terms, which leave empty groups and old extremes. |
| How a table's row goes | The same bitmap | Writing its file again, after which nothing tells the one changed row from the million |
| Telling rows through merges of small files | By place within the group. A merge keeps masked rows. | Each file's ancestry, which grows with every append |
| An aggregate that loses rows | Subtract, and compute again only the groups in doubt | Giving up for all groups at one doubt (0.3) |
| An aggregate that the terms do not show | Its totals are stored by the first refresh | By the capture, which would cost also those that are never refreshed |
| Ranges that plans rest on | Each proof is noted, and made again | Planning with room to spare: any column's first zero would start afresh |
| Large merges | A commit of their own, which other writes overlook | Staging for the next refresh: a write cannot commit another's files |

## What it costs

A node's CPU ms on one core until the statement returns, for 432020ab, with folders in memory. **Each is one run, at a load of 200 to 470**, so trust them to a factor
of two. One percent of a day's calls are late. Days are three in a row. The parts were not timed one by one.

| Larkspur, partitioned by month | `revenue` | `revenue_fine` | `rated` | `invoices` |
|---|--:|--:|--:|--:|
| **One year, 15 million calls:** afresh | 2,918 | 2,504 | 1,775 | 1,156 |
| Nothing changed | 10 | 9 | 8 | 8 |
| A day | 70, 102, 84 | 65, 90, 65 | 62, 69, 75 | **137, 245, 315** |
| A day and 42 corrections, the median | 239 | 225 | 151 | 437 |
| 300 corrections | 476 | 347 | 191 | 141 |
| A customer's plan | 164 | 221 | 397 | 18 |
| A month goes | 281 | 945 | 1,187 | 361 |
| **Four years, 20 million:** afresh | 3,513 | 2,533 | 1,462 | 1,100 |
| A day | 64, 67, 47 | 45, 49, 52 | 39, 41, 46 | 54, **79, 123** |
| A month goes | 170 | 704 | **1,905** | 126 |

So three of four meet a twentieth for a plain day, and none at one year once it has corrections. After any refresh the node also makes the scenarios'
baselines again in the background, for 3 to 390 ms here. With that counted, few days meet it.

At 5 million rows and not partitioned, a second day cost 0.04 to 0.39 of a capture on `tariffs` (an earlier build) and `cliffs`. But `best_plan` cost **1.7** captures: a day
touches 40% of its customers, so its baseline is computed again, and over two layers. The first refresh of `weekly_statements`, which stores its totals, cost **1.9**.

## What layers cost scenarios

After seven to ten refreshes the median scenario took 1.15 to 1.17 times as long as on a new capture, on each workload. Of 67, six took over 1.5 times. Five of
those group by a key whose terms now lie in several layers, which the executor brings together slice by slice:

| `reprice_every_plan` | Both on `chute_loads` | `cap_every_call` | `free_short_calls` |
|--:|--:|--:|--:|
| **32×** | 4.1×, 4.4× | 2.3× | 2.1× |

Terms that a product multiplies, as `best_plan`'s, are since kept in one layer. That was not timed again. **A run of 500 refreshes was begun and not finished.**

## What went wrong

- **A removed row costs about twenty times a captured one,** and we had guessed three. A month that lay scattered over all files cost up to 3.2 captures. Reading such rows
  once, looking for terms by an id, and giving up at one in 24 helped on `tariffs` (0.3 to 2.0), but `cliffs` still took 1.4 to 2.9. So with over one row in 32 removed from all over a table, it now starts afresh before reading any. That was not timed.
- One small file that had been written again put a few later rows among an expired month's, which then lay in no range. Small files of large tables are now masked too.
- A merge noted in the entry which manifests it equals. Any write that copied the entry inherited that, so a slow refresh could have undone a `REVOKE`. A reader found it. The note now holds only in the merge's own manifest.
- A refresh that a merge overtook named no source for its old layers, and failed.

## Not solved

- Baselines and cached levels are made again, and not patched, even if nothing has changed.
- A new price whose rate is part of the finest terms starts afresh. Version 0.3 relabelled those.
- The records of all of a capture's files pass through the coordinator. So do removed terms' places, unless the refresh goes [shard by shard](feed.md). Past four million places it starts afresh.

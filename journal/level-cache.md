# Levels as a cache

**The problem.** A capture chose its coarser levels greedily, before anyone had asked. On unfamiliar workloads it guessed wrong: a
scenario that uses two classes, or two columns of a wide one, read the finest level. Captured with an `ALLOW` for just that scenario,
the same query had 9 thousand terms in place of 5 million.

All figures are from a one-core node with 5 million rows, on a machine whose load was 3 to 10 times its cores. **Each is one run**, and
scenarios that nothing changed differ by up to 2× between runs. Three alternating runs were not made.

## The design, and what else was weighed

The alternatives were reasoned about, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a level lives | In memory, under its manifest's id | On disk, where collection and `PURGE` would need to know of it |
| How nodes share it | Each table is named by the digest of its plan and inputs. A merged one has an owner, and a relay in each group. | A record in the catalog: a commit for each shape |
| A holder lacks its piece | The stage fails at once, the scenario reads a committed level, and the piece is made in the background | Making it inside the request. Under a full cache, every scenario would cost a build. |
| A small table beside a sharded one | Travels with the stage, up to 256 KiB | Every holder fetching it |
| When it is made | After the first answer, at the lowest priority | Before it: a build took 1 to 20 times the scan that it replaces |
| Whether it is worth having | By work: terms, times the values computed for each | By terms alone. `less_goodwill` keeps 72 of 106 thousand terms, and goes from 56 ms to 3.5. |

## What it gains by itself

The same program with `level_cache` off and then on, once the level is made. The best of two and of three requests, in ms:

| Scenario | Terms before | After | Off | On | The build |
|---|--:|--:|--:|--:|--:|
| `sorting_wages.longer_nights_and_no_sacks` | 5.0M | 9k | 69 | 2.1 | 134 |
| `trunking.crates_and_fewer_depots` | 5.0M | 51k | 39 | 11 | 44 |
| `trunking.a_sector_goes_overnight` | 5.0M | 912k | 369 | 66 | 253 |
| `shipper_yield.dearer_cover_on_some_cards` | 5.0M | 4.9M | 118 | 30 | 1,408 |
| `weekly_statements.less_goodwill` | 106k | 72k | 56 | 3.5 | 107 |
| `time_of_day.lunch_surcharge_since` | 5.0M | 44k | 59 | 2.5 | 85 |
| `over_the_bundle.cut_prices` | 5.0M | 800 | 70 | 5.6 | 66 |
| `sorting_wages.no_weekends_in_autumn` | 5.0M | 3.4M | 63 | **257** | 1,346 |
| `dearest_days.raise_a_family` | 4.9M | 2.3M | 42 | **165** | |

Most other scenarios get no level: their terms do not fold, or a committed level already suits them. With the first two mends below, the
median gain over DuckDB on those 24 parcel scenarios was 6.5×, and 5.0× for 7cafeedf, which also lacks version 0.3's kernels. Five became
4 to 21 times quicker. First requests were unchanged (4.8× and 4.6×), and the median capture took 1.2 times its query in place of 1.5.

On 25 tariff scenarios the median gain was 69×, and 59× for first requests. The run of 7cafeedf was stopped after 16 of them, of which 11 had
**higher** gains, by up to 5 times. The load had doubled by then, and DuckDB's core was shared while the node's was not. So that comparison
shows neither a gain nor a loss, and is still to be made on a quiet machine.

## What went wrong

- **A long level can be slower than the longer one that it replaces** (the last two rows). The finest level is read through the next in
  the chain, or corrected, and a cached one was not. It must now have a quarter of the terms where it loses that, and bars no correction.
- **Estimates left small levels in eight copies.** `a_sector_goes_overnight` has nearly the same terms in each shard. Merging is now tried
  up to four times the limit, and it takes 16 ms.
- **The cache was swept by the heartbeat's view of the names,** which lags the notices. For a second after a capture, its levels were dropped as stale.

## Found, and [mended later](patching-less.md)

- **A cut from terms is not a cut from tables.** Of ten cached levels, eight had the size of a narrow capture's. Two of `sorting_wages` had 26
  and 220 times as many terms, since a join with one live key of three was not made. A second cut that allows a few rows for each should find it.
- **Waiting for the level doubles some waits.** Every repeat of a shape waits as long as the first took, up to 250 ms, lest it starve the build.
  With a build of 2 s that made 233 ms of about 120. Only a scenario that follows the last without a pause need wait.
- **Finding that a level is not worth making took up to 5.7 s,** during which the next shape's level has to wait. Two shards could decide.
- **A level by row id loses the ids' order,** and so the quick way to 500 listed calls.

## Captures and warming

A capture still commits the roll-up chain and the small levels of single classes. One round for all of them would read the finest level once
for each. So there is a round for each table, of which as a rule only the first is long.

A node warms the 48 captures that were last asked and the 48 newest. With 1,000 captures, a lone node had 372 MiB allocated in place of 745. Its
resident memory was 3.0 times that with 100, in place of 4.5. What still grows is, by reading, manifests and decoded entries, which stay as long as their names.

## Not built

A level in which a column is only multiplied by a factor. `SET litres = litres * 0.9` rounds each row to the column's type, so sums cannot be scaled.
It would be exact only for a `numeric` without a scale, or a whole factor, and none of the three workloads has such a scenario that succeeds.

## Pieces are not hedged

`a_level_beside_its_shards_may_lose_any_node` failed in six of ten runs on a busy machine. Answers were right, but no level was cached. By our reading a hedge made the piece on the second holder,
and the baseline, which is read next, asked the first. Without hedges it passed 24 of 24, also on a busy machine.
At first that also had a fill [wait 4.5 s for a paused holder](bugs/awaited_level_waits_for_a_silent_node.md).

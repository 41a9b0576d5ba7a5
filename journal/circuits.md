# Circuits

## The problem

On 102 scenarios of five workloads, at five million rows and on one core, 0.5 gained a median of 29 times over a rerun by DuckDB, and a tenth of them under 3.2.
The slow ones spent half their time finding the same groups, joins and orders again. Loops written by hand gave the same answers in 0.1 to 16 ms, so no quicker kernel could have helped.

A circuit finds that structure once. This page is about the crate. Its place in the service has a page of its own.

## The design that was planned, and the one that was built

The plan had a compiler of its own, from a residual to *programs* over strips of 64 rows, with a plain twin and a kernel's twin, sorted copies of the terms, and an index from each key to its strips.
That is a second executor beside `term_executor`: every join kind, the doubts of floats, dimensions and runs would have been written twice, and the second would have begun slower than the first is after three rounds of tuning.

| Planned | Built | Why |
|---|---|---|
| Programs, with two twins | A pass is a small plan that `term_executor` runs over frames | Kept numbers fit its frames as they are: a join's partners are a dimension, and a group's number is a stored column. |
| `wire` reads no rows | It builds as it cuts | Whether a join has one partner, is a search, or has too many groups to keep shows only in the rows. |
| A leaf is a sorted copy | Up to two million terms are copied into one table, and more are lent | Each segment costs a fixed time in every run, which ruled small levels. A copy of a large one would double its memory. |
| An index from keys to strips | The stored partners are sieved | It needs no memory, and a sieve of packed codes is cheap beside the run that follows. It does grow with the terms. |
| Every table keeps its rows | A window or an aggregate with a row for nearly every term is run *by units* | See below. |

The price is the fixed cost of a run, which prunes a plan, makes its frames and compiles a kernel. A scenario pays it about three times for each node that changes.

## What each step gained

`replay`, on committed levels at five million rows, with other work on the machine. So these are no figures from the wire, and 0.5's include its request and its levels on demand. In ms:

| Scenario | 0.5 | First version | With the steps below | The step that did it |
|---|--:|--:|--:|---|
| `one_outlet_pays_more` | 57 | 33 | 14 | copied leaves, and patches that are not spread over whole columns until a reader wants that |
| `the_spring_cut` | 57 | 26 | 14 | the same |
| `one_farm_gets_time` | 56 | 3.7 | 2.4 | |
| `one_price`, on a bill | 154 | 9 | 4.6 | |
| The same under a wide `ALLOW` | 298 | 64 | 7.9 | a large right side is first cut down to the partners of the marked rows |
| `dearer_diesel` | 1,298 | 893 | 13 | a search keeps its pairs |
| `call_the_vet_sooner` | 1,258 | 131 | 78 | |
| `one_very_long_call` | 7.9 | 14.5 | 0.5 | |
| `over_the_bundle` | | 456, in 591 MiB | 72, in 9 MiB | units |

The steps were made together, and the last column is what the profiles showed. None was timed alone.

## Wrong guesses

- **That every operator's rows can be kept.** A running total over calls has a row for each call. Its circuit took 591 MiB, and the patch of so large a table cost more than to compute the touched customers again.
  Where the terms lie in runs by a key that no partition spans, only what comes out above the window is kept, and a touched customer is run whole.
- **That subtracting and adding is always the way to patch a sum.** It runs each marked row twice, and needs counts beside the sum. If the touched groups have few other rows, to run those once is cheaper. `groups` prices three ways.
- **That a link is a matter of keys.** Under dates of validity the keys leave several candidates and the dates one. Such a link now stands for all conditions, for as long as a scenario leaves those alone.

## How it is checked

`tests/circuits` draws open plans, segments with masks, and scenarios, and holds each answer and error to the filled plan's. It shrinks the thresholds at random, so that small tables take the ways of large ones.
`work.rs` counts the rows that are computed again, since a circuit that gave up on every node would pass the first test.

It did not find [the first wrong answer](bugs/circuit_misses_rows_of_an_existence_test.md), which a tester's random SQL did, nor [the second](bugs/circuit_repeats_the_pairs_of_a_search.md), which the fuzzer of SQL did.
The generator drew operators one by one, and so lacked what only the binder makes. `idioms.rs` now draws those shapes: first matches, searches, tests of existence, copies, recursions, percentiles and numbered windows.
A report names the rules that it used, and the first 1,000 seeds must use each ten times. That showed at once that a group which loses its extreme was read again in one seed of 500.

24 faults were then planted, one at a time, in the rules and in their guards. The first 1,000 seeds caught 19. Three more fell at seeds 1499, 1555 and 3993: handing columns on though rows come or go, leaving new keys unchecked, and taking a partner with new values for an edited bound.
Too narrow a margin of a stretch passed 7,000 seeds, since long groups of peers hid it. A rank's test that sinks into a left join's right side was not drawn at that time.
To draw idioms more often straight over the large table only moved the misses about, and was dropped. `narrow.rs` changes a few rows under one idiom instead, and catches four of those five within 53 seeds.
The partner with new values still needs the longer campaign, since it shows only where that row also moves ahead in a first match's order.

## Against 0.5, through the wire

102 scenarios of five workloads at five million rows (seed 2710), each on one core of an otherwise idle machine. 4a2a38dc and cab2c435 ran in turn, three times each. The second also has the cheaper terms and the repairs of the split, so circuits alone were not measured.

| Gain over DuckDB's rerun | 0.5 | cab2c435 |
|---|--:|--:|
| Median | 23.6, 27.1, 26.2 | 39.5, 40.2, 40.0 |
| Median of first requests | 18.1, 17.1, 21.1 | 29.4, 27.3, 27.0 |
| Slowest tenth | 4.8, 4.8, 4.6 | 5.6, 5.2, 5.1 |

| ms | 0.5 | cab2c435 | The aim, at 15 million |
|---|--:|--:|--:|
| `one_farm_gets_time` | 29 to 32 | 5.8 to 6.1 | 10 |
| `one_outlet_pays_more` | 43 to 60 | 18 to 19 | 10 |
| `the_spring_cut` | 56 to 58 | 19 to 20 | 9 |
| `a_wet_summer` | 91 to 104 | 58 to 60 | 13 |
| `replace_a_chute` | 53 to 54 | **149 to 182** | |
| `a_sector_changes_hub` | 55 to 59 | **80 to 116** | |
| `touch_every_term` | 53 to 56 | **68 to 76** | |

So the median gained by half, where 5 to 7 times had been estimated, and the slowest tenth hardly moved. Three more scenarios are slower in all runs: `a_stronger_chute`, `listed_shippers_go` and `bulkier_economy`.
A small request takes 2.3 to 2.7 ms in both versions, and DuckDB's median rerun about 650. So at this size that floor alone would hold the median near 260.

## Where the time still goes

The whole replay, on quiet cores, with 0.7 ms added for a request: the first version had a median of 40 times and a slowest tenth of 5.0, the next 50 and 5.9, and with the three ways of `groups` 53 to 59 and 5.7 to 7.1.
Single scenarios vary by twice from run to run, so that last step is not shown to gain. The slowest are of five kinds, by `--explain` and `perf`:

| Kind | Example | What happens | What should help |
|---|---|---|---|
| Every term changes | `touch_every_term`, `forecast`, `hub_strain` | The circuit is a scan, and up to twice as slow as one: a stored group number has to be unpacked, where the scan takes its keys from dimensions. | Add up by the keys when all rows are marked and groups are few. Levels that fold. |
| The marked terms are scattered | `one_creamery_bids_up`, `a_wet_summer` | 5% of the terms take 55% of a scan's time, in narrowing frames, runs and strips. | Sorted leaves, or a level in that order. |
| A `DISTINCT` count carries the sums | `cheese_sells_better` | The sums pass through 440,000 groups that only the count needs. | Terms for the sums apart from those for the count. |

That table also had first matches and changed orders. They have pages of their own, as have the other rules that came with them:
[first matches](first-match.md), [joins](joins-in-circuits.md), [windows](windows-in-circuits.md), and [equal parts and rounds](equal-parts-and-rounds.md).

## The slowest tenth

The whole replay, 95 scenarios on committed levels with 1 ms added for a request. It ran on another machine than the figures above, on quiet cores while the others were overloaded. Before and after ran in turn.
The second column has the sorted leaves too.

| Gain over DuckDB's rerun | 59cdd347 | With those rules |
|---|--:|--:|
| Median | 41, 47, 47 | 73, 85, 94 |
| Slowest tenth | 6.4, 7.2, 7.0 | 14.9, 15.4, 17.1 |

One scenario lost much: `reprice_every_plan` took 280 to 320 ms for 36 to 47, since the groups' costs then chose to patch 3.3 million groups by their difference. With the later pricing of a changed partner it takes 48 (one run).
The aim is 300 and 40. What is still near 20 times or under:

| Scenario | Why |
|---|---|
| `a_wet_summer`, `bulkier_economy`, `cap_every_call`, `protein_over_fat`, `every_parameter`, `lunch_surcharge_since`, the wages | Most terms change, so it is the cost of a term, or a level that folds. |
| `plan_changes_take_effect_later` | A third of all months change in a tie-breaker, under three copies of one window. |
| `everyone_settles_later`, `with_demand` | Every group has another key, and is found again. |
| `a_haulier_quotes_again`, `dearer_diesel` | 3 to 5 ms, against a rerun of only 70. Most is copying 79,000 candidates into five windows' inputs. |
| `raise_a_family` | A fifth of the customers are run whole, at 20 ns a term. |
| `an_outlet_changes_division` | The `DISTINCT` count carries the sums. |

A build's time is mostly that of new pages of memory: two thirds of it for the wide bill.

## Against 0.5 again, and on two new businesses

4a2a38dc and 09ef703e in turn, three times each, through the wire at five million rows. Sixteen captures ran side by side, each on a core of its own, so they shared the memory's bandwidth.
The [two new businesses](unseen) were written by a model that had seen neither the code nor the other workloads. This was their first timing (seed 2711). One sells electricity, as one of `speed/` does, with other tables and queries.

| Gain over DuckDB's rerun | 0.5 | 09ef703e | The aim |
|---|--:|--:|--:|
| **47 unseen scenarios:** the median | 19.8, 27.3, 19.4 | 59.1, 57.7, 78.3 | 300 |
| … of first requests | 8.8, 9.2, 7.9 | 42.7, 42.8, 55.2 | 100 |
| … the slowest tenth | 2.2, 2.2, 1.4 | 11.5, 9.4, 14.8 | 40 |
| … the worst | 0.7, 0.9, 0.8 | 1.4, 1.1, 1.3 | 10 |
| … the longest typical wait, ms | 1,163, 930, 1,294 | 145, 192, 210 | |
| **102 known ones** (seed 2710): the median | 25.1, 23.9, 24.7 | 65.1, 60.2, 61.3 | |
| … the slowest tenth | 4.1, 4.2, 4.4 | 10.7, 9.9, 9.4 | |
| … those that miss their own aim | 90, 90, 91 | 87, 88, 86 | 0 |
| … `slopes`, the median | 9.4, 8.7, 11.6 | 52, 50, 47 | |
| … `cliffs` | 44, 58, 52 | 83, 92, 80 | |
| … `platform` | 7.3, 7.6, 7.7 | 26, 26, 24 | |
| … `larkspur` | 130, 142, 115 | **122, 108, 122** | |
| … `tariffs` | 52, 54, 48 | **37, 42, 46** | |

No answer was wrong, and a capture took 1.7 to 2.1 times its query. The gains carry over to work that nothing was tuned for. **But the two workloads of the operator's hour have not gained, and the tariffs have lost.**

The slowest known scenarios change nearly every term: `a_wet_summer`, `bulkier_economy`, `touch_every_term` and `every_parameter`. Each is asked only five times, half a second apart, so some of that may be a circuit or level that is still being built.
The median is held by [a cold request's fixed cost](a-cold-request.md): at 2 to 3 ms, a rerun of 260 ms allows about 100 times.

## At the end of 0.6

4a2a38dc and 72f20b34 in turn, three times each, by the same method, with seeds 2811 and 2810. The host held the third run of 0.6 back for 85 s of processor time. [docs/speed.md](../docs/speed.md) has the two untuned businesses.

| Gain over DuckDB's rerun | 0.5 | 0.6 |
|---|--:|--:|
| **102 known scenarios:** the median | 21.9, 26.6, 21.2 | 69.5, 58.0, 68.6 |
| … the slowest tenth | 3.9, 4.1, 3.7 | 10.2, 9.8, 11.5 |
| … those that miss their own aim | 87, 91, 90 | 87, 87, 82 |
| … `slopes`, the median | 8.8, 8.7, 8.3 | 58, 51, 59 |
| … `cliffs` | 47, 55, 42 | 77, 95, 86 |
| … `platform` | 6.2, 7.5, 6.8 | 34, 27, 33 |
| … `larkspur` | 109, 141, 123 | 113, 125, 150 |
| … `tariffs` | 46, 54, 53 | **52, 41, 46** |

So [the last mends](slower-than-a-scan.md) moved no median beyond its noise, and the tariffs have still not gained. `make speed` then showed [a circuit on TPC-H](bugs/circuit_is_slower_than_a_scan_when_most_partners_go.md) that is slower than a rerun. It had not been run since 0.4.

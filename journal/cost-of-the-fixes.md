# What the fixes cost

## From 0.4 to 0.5

The survey of `speed/`, on one core with 5 million rows and seed 5301. b1025e53 and b87ff484 ran in turn on an otherwise idle machine, three times each.
A figure is the gain over a rerun in DuckDB, in each run. No scenario failed.

| | b1025e53 | b87ff484 |
|---|---|---|
| All, median | 64.1, 76.8, 65.1 | 67.6, 66.5, 74.1 |
| All, slowest tenth | 7.6, 8.2, 8.3 | 8.1, 7.7, 7.8 |
| Larkspur, median | 133, 117, 115 | 131, 140, 125 |
| Larkspur, slowest tenth | 13.0, 14.4, 13.3 | 12.4, 11.8, 10.5 |
| cliffs, median | 53, 52, 50 | 44, 51, 53 |
| tariffs, median | 57, 46, 55 | 55, 53, 55 |

Only for Larkspur's slowest tenth are the ranges apart. The cause was not sought.

The same for e664c956, which has the shares of the cores and the watch on links, with seed 5302:

| | b1025e53 | e664c956 |
|---|---|---|
| All, median | 73.0, 65.6, 71.4 | 63.7, 68.3, 78.7 |
| All, slowest tenth | 7.9, 8.3, 9.4 | 7.1, 7.7, 6.8 |
| Larkspur, median | 129, 120, 163 | 128, 125, 126 |
| Larkspur, slowest tenth | 11.4, 11.1, 14.6 | 13.3, 11.1, 10.7 |
| cliffs, median | 57, 50, 49 | 49, 54, 61 |
| tariffs, median | 59, 56, 55 | 53, 46, 47 |

The ranges are apart for the slowest tenth of all and for tariffs, each about 15% lower. Neither was profiled.

The same for bae3762e, which asks questions at their places, with seed 7302:

| | b1025e53 | bae3762e |
|---|---|---|
| All, median | 77.5, 72.4, 81.0 | 91.8, 73.7, 75.2 |
| All, slowest tenth | 7.9, 9.1, 8.8 | 8.9, 8.8, 8.2 |
| Larkspur, median | 154, 138, 152 | 154, 154, 138 |
| cliffs, median | 50, 59, 52 | 53, 46, 54 |
| tariffs, median | 64, 56, 47 | 51, 53, 54 |

Here all ranges overlap.

The same for 1a30971d, with seed 7303:

| | b1025e53 | 1a30971d |
|---|---|---|
| All, median | 66.8, 66.1, 67.7 | 64.4, 75.8, 81.7 |
| All, slowest tenth | 7.4, 8.1, 6.9 | 8.2, 10.6, 7.6 |
| Capturing, in times the plain query | 1.9, 2.0, 2.1 | 2.3, 2.1, 2.2 |

The same for cfcf08e8, with seed 7404. No later fix touches a plain scenario.

| | b1025e53 | cfcf08e8 |
|---|---|---|
| All, median | 73.0, 77.4, 68.5 | 69.7, 69.8, 83.1 |
| All, slowest tenth | 8.7, 10.5, 8.0 | 8.4, 7.3, 10.7 |
| Larkspur, median | 151, 133, 142 | 125, 115, 132 |
| cliffs, median | 44, 51, 50 | 49, 58, 50 |
| tariffs, median | 50, 48, 50 | 56, 56, 54 |
| Capturing, in times the plain query | 2.0, 2.1, 2.2 | 2.2, 1.8, 2.1 |

The ranges are apart for Larkspur, 12% lower, and for tariffs, 12% higher. Neither was profiled.

## After 0.2

Version 0.2 (014bd24, old) against cb966b7 (new), on Larkspur's captures and scenarios. Later commits were not measured.

The geometric mean of the scenarios rose by 18%, from 2.9 to 3.4 ms, and their sum by 7%; the ranges of both are apart. Eleven of the
eighteen scenarios are slower in every run, by 0.2 to 1.1 ms, and none is faster. All eleven took under 4 ms before, which suggests a
cost for each statement; it was not profiled. One capture, `rated`, takes more memory in every run, by 3%. The other captures' memory,
and every capture's time, have ranges that meet or overlap.

**Set-up.** Release builds ran in turn on an otherwise idle machine of 32 cores, three times each, without a warm-up. One node was
pinned to one core, with seed 1203 and 5 million rows in the largest table: a third of the usual 15 million, to save time. In each run,
a capture's time and peak heap are the median of three on a freshly restarted node, and a scenario's time is the median of five draws.
Times were read to 0.1 s and 0.1 ms, which is too coarse to show a small change in captures this short.

Each entry is the median of the three runs, and their range. "Ranges apart" says that every new run lies outside the old range, on the
same side; no difference is claimed elsewhere. Three runs are few: chance alone parts the ranges in one row of ten. DuckDB, which ran
beside both, is the control in the last row.

| | Old | New | New / old | Difference |
|---|---|---|---|---|
| revenue: capture, s | 0.8 (0.8–0.8) | 0.8 (0.8–0.9) | 1.00 |  |
| revenue_fine: capture, s | 0.7 (0.6–0.7) | 0.8 (0.7–1.0) | 1.14 |  |
| rated: capture, s | 0.6 (0.5–0.6) | 0.6 (0.5–0.6) | 1.00 |  |
| invoices: capture, s | 0.4 (0.4–0.4) | 0.4 (0.4–0.4) | 1.00 |  |
| revenue: capture, MiB | 82.8 (79.1–86.3) | 84.2 (80.3–91.2) | 1.02 |  |
| revenue_fine: capture, MiB | 142.7 (141.0–145.6) | 151.1 (144.8–155.1) | 1.06 |  |
| rated: capture, MiB | 176.9 (174.6–180.4) | 182.2 (181.1–185.1) | 1.03 | **ranges apart** |
| invoices: capture, MiB | 190.3 (186.1–192.8) | 193.4 (187.3–199.6) | 1.02 |  |
| revenue: cut_prices, ms | 1.5 (1.4–1.5) | 2.0 (1.7–2.0) | 1.33 | **ranges apart** |
| revenue: reprice_family, ms | 1.8 (1.7–1.8) | 2.0 (1.9–2.1) | 1.11 | **ranges apart** |
| revenue: move_segment, ms | 1.8 (1.6–1.8) | 2.3 (2.2–2.4) | 1.28 | **ranges apart** |
| revenue: launch_plan, ms | 1.9 (1.8–2.1) | 2.4 (2.2–2.6) | 1.26 | **ranges apart** |
| revenue: discount_short_calls, ms | 1.4 (1.3–1.6) | 2.0 (1.9–2.0) | 1.43 | **ranges apart** |
| revenue: raise_minimum, ms | 1.2 (1.1–1.3) | 1.4 (1.4–1.6) | 1.17 | **ranges apart** |
| revenue: lose_a_region, ms | 1.3 (1.1–1.4) | 1.7 (1.6–1.8) | 1.31 | **ranges apart** |
| revenue: everything, ms | 11.6 (11.3–12.4) | 12.2 (9.9–12.9) | 1.05 |  |
| revenue_fine: cut_prices, ms | 1.4 (1.4–1.5) | 1.9 (1.8–2.0) | 1.36 | **ranges apart** |
| revenue_fine: move_listed_customers, ms | 3.3 (3.1–3.6) | 4.1 (3.9–4.5) | 1.24 | **ranges apart** |
| revenue_fine: win_back_and_move, ms | 2.9 (2.6–3.3) | 3.6 (2.8–3.8) | 1.24 |  |
| revenue_fine: refund_listed_calls, ms | 5.2 (5.1–6.4) | 6.0 (5.5–7.1) | 1.15 |  |
| revenue_fine: touch_every_term, ms | 14.8 (13.0–18.0) | 17.7 (13.2–18.4) | 1.20 |  |
| rated: raise_prices, ms | 2.0 (1.9–2.6) | 2.7 (2.7–2.8) | 1.35 | **ranges apart** |
| rated: new_family, ms | 2.8 (2.6–3.5) | 3.9 (3.9–4.0) | 1.39 | **ranges apart** |
| rated: retire_plans, ms | 2.3 (2.1–2.4) | 2.3 (2.3–2.7) | 1.00 |  |
| invoices: bigger_bundles, ms | 3.8 (3.7–4.5) | 5.1 (4.3–5.7) | 1.34 |  |
| invoices: free_short_calls_and_move, ms | 9.7 (9.1–12.3) | 11.5 (11.1–12.3) | 1.19 |  |
| **Sum of the captures, s** | 2.5 (2.3–2.5) | 2.6 (2.5–2.8) | 1.04 |  |
| **Sum of the scenarios, ms** | 75.3 (68.0–75.3) | 80.9 (80.3–88.6) | 1.07 | **ranges apart** |
| **Geometric mean of the scenarios, ms** | 2.91 (2.72–2.92) | 3.43 (3.33–3.59) | 1.18 | **ranges apart** |
| DuckDB beside each: geometric mean, ms | 336 (326–347) | 342 (335–344) | 1.02 |  |

**An earlier measurement** set b345e89 against 0.2 in the same way, but with 15 million rows, so its figures do not compare with these.
The geometric mean of the scenarios was 4.03 ms (3.74–4.28) against 3.65 (3.42–3.99), ranges that overlap. Three scenarios were slower in
every run, by 0.3 to 1.2 ms, and three captures took more memory in every run, by 3 to 15%. The captures' times had ranges that met or overlapped.

Clusters, loading and writes were not measured.

## The first fixes of 0.7

9719a4f3 and acc4744c ran in turn on an idle machine of 32 cores, three times each, without a warm-up. The scenarios are Larkspur's and the tariffs' 43, on one core with 2 million rows and seed 7001, and every answer was right.
The rest is the median of so many requests through psycopg, to one fresh node. Half of the upserted and merged rows exist. Every load is by `INFER` into a new table.

| | 0.6 | acc4744c |
|---|---|---|
| Gain over DuckDB, the median | 47.0, 52.7, 49.0 | 48.6, 51.9, 52.3 |
| … the slowest tenth | 7.8, 7.0, 6.3 | 6.3, 8.5, 7.4 |
| … the tariffs' median | 28.4, 28.2, 26.7 | 27.5, 29.5, 21.6 |
| An everyday scenario, ms (2,000) | 0.596, 0.668, 0.650 | 0.621, 0.671, 0.613 |
| … through a view | 0.711, 0.803, 0.783 | 0.824, 0.813, 0.753 |
| … as a grantee | 0.732, 0.849, 0.802 | 0.911, 0.861, 0.811 |
| One row with `RETURNING`, under a key (300) | 8.5, 12.4, 12.3 | 12.8, 13.7, 13.1 |
| An upsert of 1,000 rows (40) | 34.4, 45.7, 44.9 | 41.3, 47.2, 46.6 |
| A `MERGE` of 100,000 (7) | 59.1, 70.0, 74.1 | 71.1, 75.0, 79.0 |
| **A CSV of a million rows (7)** | 693, 845, 699 | **1,507, 1,500, 1,339** |
| **The same as Parquet (7)** | 396, 446, 402 | **1,080, 1,014, 1,018** |
| 200,000 rows with lists, as Parquet (7) | 178, 187, 185 | 207, 211, 211 |
| **`array_agg` over `unnest` of 20,000 arrays (15)** | 90.1, 96.3, 90.7 | **156, 164, 145** |

Nothing was profiled. Both large loads lost about 0.7 s, and share the [search for totals](strays-and-totals.md), which goes row by row on one thread through a file's first 1,048,576 rows. It has since stopped copying each word to compare it, and that was not timed.
`array_agg` pays for [keeping its list's order](runs-of-rows.md). A grantee's scenario was slower in each pair of runs, by 1 to 24%, though the ranges overlap.

## The hour's dearest shapes in 0.7

1d65fed1 took 7 to 26% less processor time than 0.6 (9719a4f3) for each of six shapes, in each pair of runs. **Both aims are missed:** a program takes 4.6 ms against 1 at a holder, and the three dearest shapes 170 to 195 ms against 60.
An everyday scenario's wait and the survey's gains show no clear change.

**Set-up.** Release builds ran in turn on a virtual machine of 32 cores, three times each. It is an AMD EPYC without AVX-512, so its times do not compare with those taken on other processors.
**The third pair was disturbed:** the cores waited 212 and 329 s for their host, and at most 0.12 s in the other runs. That nearly doubled both commits' times, so the shapes' ranges overlap, and only the pairs compare.

One node had two cores (`taskset`), four shards, 6,300 MiB, and the thirteen captures of `scale/hour` over 15 million calls. Each commit filled its own once. Each run restarted it and asked the shapes for 45 s to warm it.
Then the six took turns, 21 times with fresh values, and a figure is the median of the process's processor time. Circuits answered every one. These answers were not checked.
A program is `invoices.every_bill`. The node is its coordinator too, so the figure is more than a holder's part alone. The last two rows come from one psycopg connection that asks without a pause.

| ms | 0.6 | 1d65fed1 | New / old, by pair |
|---|---|---|---|
| A program | 5.8, 5.5, 10.5 | 4.4, 4.6, 7.8 | 0.76, 0.84, 0.74 |
| `itemised.cut_prices` | 54.1, 54.8, 98.0 | 41.5, 41.0, 74.2 | 0.77, 0.75, 0.76 |
| `revenue.everything` | 50.3, 49.0, 97.5 | 41.6, 41.4, 77.1 | 0.83, 0.84, 0.79 |
| `cap_every_call` | 185, 189, 321 | 173, 173, 296 | 0.93, 0.91, 0.92 |
| `reprice_every_plan` | 223, 226, 397 | 194, 195, 366 | 0.87, 0.86, 0.92 |
| `one_kind_is_free` | 194, 195, 341 | 170, 167, 289 | 0.88, 0.86, 0.85 |
| 500 programs in a row, the mean processor time | 5.72, 5.71, 9.15 | 3.86, 3.71, 7.13 | 0.67, 0.65, 0.78 |
| 2,000 everyday scenarios of eight shapes, the median wait | 1.01, 1.04, 2.38 | 1.03, 1.03, 2.15 | 1.02, 0.99, 0.90 |

The survey ran on 28 other cores, with 2 million rows and the new seed 7813. In the first two pairs it ended while the node was warming; in the third it ran beside the node's timings.
Each capture has a node on one core, and a figure is the gain over a rerun in DuckDB on one thread. **None of the 102 scenarios was slower than its rerun in any run,** and each one's last answer was checked and right.

| | 0.6 | 1d65fed1 |
|---|---|---|
| All, median | 34.6, 37.5, 36.6 | 37.9, 40.2, 37.1 |
| All, slowest tenth | 8.4, 7.9, 7.6 | 7.7, 8.2, 9.7 |
| All, the least | 4.0, 3.4, 3.3 | 3.4, 3.4, 2.9 |
| Larkspur, median (18) | 55.0, 54.1, 52.6 | 52.7, 50.6, 60.7 |
| … slowest tenth | 7.8, 7.9, 7.4 | 9.4, 10.9, 13.7 |
| tariffs, median (25) | 24.8, 26.2, 25.1 | 24.2, 23.2, 28.7 |
| … slowest tenth | 6.8, 6.0, 4.0 | 4.3, 6.5, 6.4 |
| cliffs, median (24) | 47.1, 44.3, 49.4 | 43.4, 48.5, 42.3 |
| … slowest tenth | 11.6, 10.2, 15.0 | 10.4, 12.1, 9.7 |
| slopes, median (21) | 32.0, 35.8, 31.1 | 29.4, 31.3, 33.7 |
| … slowest tenth | 9.0, 11.2, 9.2 | 9.2, 9.0, 10.5 |
| platform, median (14) | 24.9, 23.4, 30.7 | 24.6, 28.4, 25.8 |
| … slowest tenth | 7.3, 7.8, 7.6 | 6.3, 7.6, 9.8 |

The ranges are apart only for Larkspur's slowest tenth, which is higher. In the two quiet pairs, the medians of Larkspur, tariffs and slopes are 2 to 13% lower.
Nothing was profiled. `make speed`, the survey at 15 million rows, b17ffdd and clusters were not measured.

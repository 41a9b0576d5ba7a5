# What the fixes cost

Version 0.2 (014bd24, old) against b345e89 (new), on Larkspur's captures and scenarios. Later commits were not measured.

The geometric mean of the scenarios rose by about a tenth, but its ranges overlap. Three scenarios are slower in every run, by 0.3 to
1.2 ms. Three captures take more memory in every run, by 3 to 15%. The captures' times have ranges that meet or overlap.

**Set-up.** Release builds ran in turn on an otherwise idle machine of 32 cores, three times each, without a warm-up. One node was
pinned to one core, with 15 million rows in the largest table and seed 1203. In each run, a capture's time and peak heap are the median
of three on a freshly restarted node, and a scenario's time is the median of five draws. Times were read to 0.1 s and 0.1 ms.

Each entry is the median of the three runs, and their range. "Median outside" says that the new median lies outside the old range;
"ranges apart", that every new run does. Three runs are few: chance alone parts the ranges in one row of ten. DuckDB, which ran
beside both, was also a few per cent slower in the new runs of `revenue`, so some of that difference may be the machine's.

| | Old | New | New / old | Difference |
|---|---|---|---|---|
| revenue: capture, s | 1.8 (1.8–1.9) | 1.8 (1.8–1.9) | 1.00 |  |
| revenue_fine: capture, s | 1.9 (1.9–2.0) | 2.0 (1.9–2.4) | 1.05 |  |
| rated: capture, s | 1.2 (1.1–1.3) | 1.3 (1.2–1.4) | 1.08 |  |
| invoices: capture, s | 1.0 (1.0–1.0) | 0.9 (0.9–1.0) | 0.90 | median outside |
| revenue: capture, MiB | 93.7 (93.7–96.0) | 104.3 (99.1–109.2) | 1.11 | **ranges apart** |
| revenue_fine: capture, MiB | 135.8 (133.8–142.3) | 156.4 (145.4–157.0) | 1.15 | **ranges apart** |
| rated: capture, MiB | 250.8 (247.4–253.3) | 250.6 (247.3–256.6) | 1.00 |  |
| invoices: capture, MiB | 260.8 (260.6–264.7) | 267.5 (267.0–268.1) | 1.03 | **ranges apart** |
| revenue: cut_prices, ms | 1.5 (1.4–1.6) | 1.8 (1.8–1.9) | 1.20 | **ranges apart** |
| revenue: reprice_family, ms | 1.6 (1.5–2.0) | 1.8 (1.8–2.2) | 1.12 |  |
| revenue: move_segment, ms | 2.1 (2.1–2.3) | 2.4 (2.3–2.7) | 1.14 | median outside |
| revenue: launch_plan, ms | 2.1 (2.1–2.3) | 2.7 (2.6–2.9) | 1.29 | **ranges apart** |
| revenue: discount_short_calls, ms | 1.7 (1.2–1.7) | 1.5 (1.5–1.6) | 0.88 |  |
| revenue: raise_minimum, ms | 1.2 (1.1–1.3) | 1.3 (1.2–1.3) | 1.08 |  |
| revenue: lose_a_region, ms | 1.2 (1.1–1.5) | 1.3 (1.2–1.5) | 1.08 |  |
| revenue: everything, ms | 16.4 (15.7–17.7) | 16.5 (15.4–23.1) | 1.01 |  |
| revenue_fine: cut_prices, ms | 1.4 (1.3–1.6) | 1.5 (1.5–2.2) | 1.07 |  |
| revenue_fine: move_listed_customers, ms | 3.9 (3.8–4.3) | 5.1 (4.5–5.4) | 1.31 | **ranges apart** |
| revenue_fine: win_back_and_move, ms | 7.9 (5.5–8.5) | 8.3 (6.0–8.9) | 1.05 |  |
| revenue_fine: refund_listed_calls, ms | 5.5 (5.4–6.2) | 6.1 (5.9–7.2) | 1.11 |  |
| revenue_fine: touch_every_term, ms | 31.4 (29.8–32.4) | 30.0 (28.8–44.5) | 0.96 |  |
| rated: raise_prices, ms | 2.5 (2.2–2.7) | 2.9 (2.3–3.0) | 1.16 | median outside |
| rated: new_family, ms | 3.5 (2.6–3.6) | 3.5 (3.4–3.8) | 1.00 |  |
| rated: retire_plans, ms | 2.3 (2.1–2.4) | 2.1 (2.1–2.2) | 0.91 |  |
| invoices: bigger_bundles, ms | 8.3 (7.5–10.7) | 8.8 (8.4–9.3) | 1.06 |  |
| invoices: free_short_calls_and_move, ms | 33.3 (22.9–34.6) | 25.1 (25.0–27.2) | 0.75 |  |
| **Sum of the captures, s** | 6.0 (5.8–6.1) | 6.3 (5.8–6.4) | 1.05 | median outside |
| **Sum of the scenarios, ms** | 124.0 (114.0–136.5) | 132.3 (117.1–139.9) | 1.07 |  |
| **Geometric mean of the scenarios, ms** | 3.65 (3.42–3.99) | 4.03 (3.74–4.28) | 1.10 | median outside |

Clusters, loading and writes were not measured.

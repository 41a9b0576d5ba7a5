# Sorted leaves, and what a pass costs

## The problem

With [circuits](circuits.md) as first built, 5% of the terms took 55% of a scan's time, and 28 of 85 scenarios were slower than their scan by over a tenth. Profiles showed four causes.

| Cause | Example | Evidence |
|---|---|---|
| Marked terms are scattered, since segments lie by customer | `one_creamery_bids_up` | 267,000 terms took as long as all five million. |
| Copied terms were 64 bits wide | `revenue.everything` | 39% of the time went into reading them, at about 10 GB/s. |
| A run repeats what no scenario has altered | `reprice_one_plan` | 38% went into the filter `status = 'active'`, and every marked term was run twice. |
| One large value kept a whole column out of the kernel | `forecast` | The bound on a rounding's error was 0.036 of a unit, and 1/64 is allowed. |

## The roofline

Small loops on one virtual core of a Zen 5 at 3.15 GHz, whose twin thread was busy. In ns a row:

| Loop | |
|---|--:|
| A look-up in a table in the cache, by plain loads; by the gather instruction | 0.3; 0.4 |
| Adding one word to a row's group; two; four | 0.5; 1.0; 0.85 |
| The same, if eight rows' groups are read before any is added to | 0.35–0.5; 0.5–0.6; 0.6 |
| Reading memory: 27 to 31 GB/s in a plain loop | 0.03 a byte |

So a term with two look-ups, three columns and a rounding costs 1.2 to 1.5 ns. DuckDB reruns most of these queries at 25 to 130 ns a row.
**A scenario that rounds every one of as many terms as there are rows cannot gain more than 20 to 100 times,** whatever the layout.

## What was built

| Step | What it does | Code |
|---|---|---|
| Leaves | The terms of a pass into groups are copied into one packed frame. They are sorted by the columns that lead to edits, while *cells* keep 64 terms, and then by group. | `circuit/src/leaf/` |
| Indexes | A large dimension that may be edited, a link and an id lead from each value to its strips. So do groups, if they have extremes. | `Codes::to_keep`, `segment/inverted.rs` |
| Filters once | The rows that pass at the baseline lie first, and only those are run, without the filters. | `groups/passing.rs` |
| Slices | What each cell adds to each group is kept, so marked cells are run once. | `groups/slices.rs` |
| A bound for each row | A product's error is also carried as a share of its value. A rounding then doubts only large values. | `exact/src/fused/bounded.rs` |
| Narrower sums | A kernel is told the largest group's size, so a count and a sum mostly share one word. | `Frame::seldom_alike` |

## What each step gained

`replay` on committed levels at five million rows, on cores of their own while builds ran on the others at load averages of 110 to 190. One program varied by up to 1.8 times from run to run.
The five versions ran in turn, three times. Each figure is a median of ten answers, and the range is over the three runs, in ms. Each column has the steps to its left.

| Scenario | Before | Leaves, indexes, bound for each row | Filters once | Slices | Narrower sums, and the price of a second run |
|---|--:|--:|--:|--:|--:|
| `one_creamery_bids_up` | 16–22 | **2.7–3.0** | 1.9–3.0 | 2.0–3.1 | 2.9–4.1 |
| `listed_shippers_go` | 21–30 | **2.9–3.0** | 1.8–2.7 | 1.8–3.1 | 2.0–3.2 |
| `a_sector_changes_hub` | 32–39 | **9.5–12** | 8.4–13 | 8.2–12 | 9.2–13 |
| `smaller_free_vats` | 2.7–4.1 | **0.7–1.1** | 0.8–1.1 | 0.7 | 0.8–1.0 |
| `everything_grows_faster` | 65–100 | **23–33** | 24–37 | 22–31 | 22–34 |
| `one_outlet_pays_more` | 5.7–10 | **3.5–4.4** | 2.7–4.5 | 2.9–4.4 | 3.3–3.4 |
| `the_spring_cut` | 5.3–7.5 | **2.8–4.2** | 3.2–7.7 | 2.9–3.6 | 2.4–4.3 |
| `a_wet_summer` | 18–20 | 10–18 | 10–16 | 10–13 | 9.7–10 |
| `itemised.touch_every_term` | 12–17 | **7.3–11** | 8.0–12 | 8.1–9.6 | 8.0–12 |
| `itemised.cut_prices` | 6.8–13 | 6.5–9.5 | 5.2–8.3 | 5.0–7.4 | 5.0–7.4 |
| `reprice_one_plan` | 8.2–9.8 | **1.9–3.4** | **0.7–1.2** | 0.5–0.6 | 0.7–1.0 |
| `tighter_cartons` | 5.6–10 | 4.0–6.2 | 4.4–4.6 | **2.7–3.8** | 2.6–4.3 |
| `islands_pay_more` | 9.1–14 | 11–12 | 7.5–12 | **5.0–7.0** | 4.8–5.3 |
| `lunch_surcharge_since` | 24–35 | 22–31 | 23–35 | **8.7–9.1** | 8.3–12 |
| `bulkier_economy` | 25–38 | 20–24 | 19–22 | 20–26 | **15** |
| `protein_over_fat` | 16–18 | 13–19 | 16–22 | 14–18 | 14–21 |
| `invoices.bigger_bundles` | 0.5–0.7 | 0.6–0.8 | 0.6–0.8 | 0.5–0.9 | 0.5–0.6 |
| The geometric mean of 85 | 5.1, 5.3, 4.2 | 3.6, 3.5, 3.1 | 3.2, 3.6, 2.8 | 3.0, 3.5, 2.8 | 3.1, 3.3, 3.1 |
| Their median gain, with 1 ms for a request | 56, 49, 67 | 78, 70, 81 | 79, 83, 91 | 91, 76, 98 | 87, 81, 78 |
| Their slowest tenth | 8.5, 7.6, 9.3 | 11, 12, 12 | 13, 11, 13 | 11, 10, 13 | 12, 10, 12 |

The second column's steps were not timed apart, but `forecast` took 93 to 136 ms with leaves alone. `lunch_surcharge_since` gained by a rule that came with the slices: the columns of a range join may make cells.
The last step is not shown to gain on the whole. The 85 leave out first matches, searches, `best_plan`, and scenarios that read other tables.

## Through the wire

At 15 million rows, on a node of one core and 3 GiB, while builds ran on other cores. Each request comes after a pause, and finds the caches cold. Two runs are medians of five by the survey, and the third the median of the last ten of twenty.
The first has neither slices nor narrower sums, and no leaf for `a_wet_summer`. In ms:

| Scenario | Three runs | The gate |
|---|--:|--:|
| `one_farm_gets_time` | 10.1, 9.8, 9.1 | 10 |
| `one_outlet_pays_more` | **13.6, 14.5, 16.3** | 10 |
| `the_spring_cut` | **15.0, 13.2, 15.1** | 9 |
| `a_wet_summer` | **48, 65, 81** | 13 |

Three gates are missed, and the fourth is met only just. Asked again at once, `the_spring_cut` took 8 ms and `a_wet_summer` 50. That is 3.3 ns a term, where `replay` takes 2 at five million, and the gate allows 0.87.
Its two look-ups alone take 0.6, so it needs the prices joined into its terms. While its leaf was built, seven requests took 200 to 480 ms.
`one_outlet_pays_more` spent 4.3 ms in patching its last groups, where to run all takes 1.3. Picking rows out of a strip has since been priced higher, which was not timed there.

`load_values` has no circuit on such a node, and had none before: its baseline does not fit. So `one_creamery_bids_up` is scanned, in 105 to 145 ms.

## What it costs

| | Before | After |
|---|--:|--:|
| Building a circuit over five million terms | 20–270 ms | 230–760 ms |
| Its memory, beside the segments | 1–2 bytes a term | 4.5–10 |
| Its memory, over up to two million terms (`revenue`) | 32 bytes a term | 7 |
| **Worse:** `three_farms_sell_up`, ms | 0.2–0.5 | 0.8–1.0 |
| **Worse:** `move_listed_customers` | 0.7–1.7 | 1.2–2.0 |

A customer's terms now lie in several cells, which is probably what the last two pay for. Sorting takes 20 bytes a term for a while. Without that room, or room for the leaf, the terms stay lent.

## What failed, and wrong guesses

- **Keeping groups of about a hundred terms whole.** `hub_strain` then added by cell, but lost its order by shipper: `listed_shippers_go` went from 2.6 ms to 21, and `a_sector_changes_hub` from 10 to 35. Only groups of 256 terms are kept whole.
- **Cells of 32 terms.** `itemised` then chose the customer, which is the order that it had. With 64 it chooses the plan.
- **Fetching each value from its old place** cost 10 ns a column, since it reads a line of the cache for four bytes. The first leaf took 200 ns a term. Values now go through buckets (`leaf/moves.rs`), and it takes 50 to 110.
- **Copying scattered terms out of a leaf,** so that both runs read the copy. It lost their dimensions, and was no quicker: 2.1 ms against 1.7 over 15 scenarios, in one run.
- **Leaves at 15 million terms** were at first not made on a node of one core: sorting was priced at 32 bytes a term, and a circuit there has 384 MiB. Only the wire showed that.
- **Pricing a patch by the source's rows,** and the groups by theirs. Under a product with 200 plans, a patch of all rows then looked cheap: `reprice_every_plan` went from 55 ms to 240 and more.
  It was left out of the usual runs since it is slow to build, and so was found late. Rows now count as often as a join repeats them.
- **Sieving only frames of 16,384 rows or more** was to spare small ones a kernel. It was not shown to gain, and a test of the rows that a filter reads failed by it. The bound is 4,096 again.
- **Pricing a miss of the cache in every source.** 600 scattered rows of 60,000 then looked dearer than all, which a test of the rows read showed. Sources of up to 131,072 rows are taken to lie in the cache.
- We guessed that a stored group number was why a circuit lost to its scan. To unpack one costs 0.1 ns. It was the wide copies, and the marking.

## Not built

- **Machine code over one cell.** In `itemised.cut_prices` the machine code has 29% of the time and unpacking 15%. Finding cells, spreading their values and the other work for each tile have about 35%, which is the most that it could spare.
  It needs a second driver for the kernel, and helps only where cells are long.
- **Keeping compiled kernels.** Compiling is 11% of a middling scenario and 17% of a small one, whose pass takes 0.1 to 0.5 ms. Marking is another 11 to 16%, and no other part has a tenth.
  Constants and ranges decide a kernel's steps, so only their assembly could be kept.
- **Machine code for AVX2.** Without AVX-512 kernels are interpreted. It would take a second table of instructions, masks as vectors, half the registers, and other ways to turn floats into words, to multiply words and to permute eight floats.
- **Leaves for windows and units.** `dearest_days` and `over_the_bundle` still take 7 to 10 ns a term.

## How it is checked

`tests/circuits/leaves.rs` draws passes over up to 9,000 terms, so that there are several blocks. Seventeen faults were planted: in the moves, the masks, the cells, the filters and their errors, the slices, the indexes, the cut codes, the zones and the sums.
Fourteen failed within 600 seeds or in the test of errors, and three only at seeds 679, 1205 and 2641, which are now always run. To swap two rows in all columns alike was no fault.
Without the share in a rounding's bound, `floats_change_no_digit` fails at its first case.

# Where a circuit was slower than 0.5

## The problem

With [circuits](circuits.md), the median gain of `tariffs` fell from 48–54 to 37–46, and that of `larkspur` from 115–142 to 108–122. Those two make the operator's hour.

So all 102 scenarios were asked through the wire of 4a2a38dc and of the circuits' version, at five million rows (seed 2710), on a virtual Zen 5 whose other cores were compiling.
Each capture had a node on one core, which its client shared. *Early* is the median of five requests 0.3 s apart, beginning 1.5 s after the capture. *Steady* is that of eleven later ones, 50 ms apart.
One run of one scenario varies by a tenth or more.

| Kind | Scenarios | 0.5, ms | Circuits |
|---|---|--:|--:|
| A circuit where a scan is quicker | 20 or so with under 200,000 terms, such as `launch_plan` | 2.1 | 3.3 |
| | `win_back_and_move` | 3.2 | 4.5 |
| A level that was no longer made | `over_the_bundle.bigger_bundles` | 9 | 46 |
| Units that were given up, and still kept apart | `one_kind_is_free` | 30 | 64 |
| A large change under a `LIMIT` | `raise_a_family` | 11 | 14 |

`cliffs`, `slopes` and `platform` had only the first kind. We had suspected the builds beside the first requests, but those had ended by then. They do take processor time: 0.7 to 1.1 s after `revenue_fine`'s commit, against 0.35.

## What was changed

**A short sum is scanned** (`provenance/src/evaluate/price.rs`). A circuit runs the executor for the edited table, for each search, for the rows as they are and as they were, and for its result.
With cold caches each run costs 0.2 to 0.4 ms, and a scan of 200,000 terms 1 to 2 ms.

| Option | Why not, or why |
|---|---|
| Raise the 2,000 terms below which nothing is wired | `dearer_diesel` had 52,000 terms and took 700 ms in 0.5. `vat_rents` has 100,000 and took 10. |
| Time both ways, and keep the quicker | The differences are as large as the noise, and one trial of the wrong scan can take a second. |
| Let a circuit run all its nodes as one plan | It would keep the cost of the steps around it. Not tried. |
| **Price the residual, if its shape is plain** | Chosen. A join must seem to have one partner and no further condition. So an estimate that is far too low is unlikely. |

Such a level's circuit is still built, since the work after a commit does not know a session's `long_scan_terms`. It is small.

**A node that is left to its reader counts its input as recomputed.** It had counted nothing, and its reader only the 51,000 rows between them. So a scenario that read five million terms looked light, and wanted no long level.

**An aggregate over units runs undivided once those are given up.** It had still summed each customer's part of each group, and then merged those.

**A long search begins with a sample** (`term_executor/src/frame/search.rs`). `move_half_the_customers` spent 42% of its request on finding half the terms, in short runs, and then ran all.
A strip that is partly marked now counts at its price, in the sample and afterwards. And the last filter of a search no longer cuts down dimensions that nothing will read.

**A level that replaces a scan serves at once,** and the next scenario orders its circuit. It had waited for that circuit, which for 4.7 million terms made it three requests late.

**Smaller things.** The running total under short runs went through memory for each row. An intersection with all rows is skipped. Many contenders of a `LIMIT` are read where they lie.

## What each gained

Three incremental builds, each asked once beside the one before, in ms. The changes of one build meet different scenarios, which is all that tells them apart.

| Change | Scenario | Before | After |
|---|---|--:|--:|
| A short sum is scanned | `launch_plan`; `new_family` | 3.6; 4.6 | 2.9; 3.3 |
| | `move_listed_customers`; `win_back_and_move` | 5.4; 4.9 | 3.9; 3.7 |
| | `revenue.cut_prices`, which has no search | 2.4 | 2.5 |
| What is left to a reader counts | `bigger_bundles`, steady | 48 | 8.1 |
| Undivided, and units given up straight after the search | `one_kind_is_free` | 65 | 37 |
| The smaller things | `cap_every_call`; `raise_a_family` | 50; 14.3 | 48; 13.5 |
| A level serves at once | `bigger_bundles`, early | 26 | 14 |
| The sample, and no cutting | `everything`; `retain_those_at_risk` | 9.4; 9.3 | 8.7; 8.3 |
| | **Worse:** `move_half_the_customers`, which it was made for | 10.3 | 12.0 |

The smaller things and the sample are within the noise, and so are not shown to gain. `move_half_the_customers` no longer searches, by its trace. Why it is no quicker was not found.

## Against 0.5 again

Three runs, with the two side by side on a core each. **The new one is an incremental build and 0.5 is not,** which [has cost 15%](short-path.md) before. The geometric means, in ms:

| | 0.5 | Now | The first comparison, of plain builds: 0.5, and circuits |
|---|--:|--:|--:|
| `tariffs`, early | 8.6, 9.2, 9.2 | 7.9, 8.3, 8.5 | 8.8, 8.4 |
| … steady | 8.2, 8.6, 9.0 | 7.3, 7.8, 8.1 | 8.7, 8.2 |
| `larkspur`, early | 3.5, 3.6, 3.7 | 3.6, 3.8, 3.8 | 3.5, 3.9 |
| … steady | 3.3, 3.6, 3.3 | 3.4, 3.7, 3.5 | 3.3, 3.7 |

These are still slower by over a tenth in all three:

| Scenario | 0.5 | Now | What is left |
|---|--:|--:|---|
| `raise_a_family` | 10.7–11.4 | 13.6–15.6 | All 83,000 changed rows are compared and handed on, of which 50 are wanted. |
| `one_kind_is_free` | 29–34 | 35–40 | It is the same scan. |
| `move_half_the_customers` | 9.8–10.3 | 11.1–12.0 | Likewise, but over the leaf. |
| `bigger_bundles`, early | 11–13 | 14–18 | Its circuit is built beside those requests. |
| `lunch_surcharge_since`; `change_carrier`, early | 2.4; 2.4 | 2.9–3.2; 2.7–3.0 | They are small, but the price leaves them to their circuits. |
| `reprice_family`, `discount_short_calls`; early, `retire_plans` and `invoices.bigger_bundles` | 1.9–2.9 | 2.4–3.3 | They are scanned, as in 0.5. |

The aim for the heaviest is 8 ns a call. `reprice_every_plan` takes 9 to 11, for 40 million pairs at 1.2 ns. `cap_every_call` takes 9 to 10, `one_kind_is_free` 7 to 8, and `every_parameter` and `touch_every_term` about 3.

## What is not wired

By `EXPLAIN ANALYZE` in the steady state, 5 of the 102 had no circuit, each since its level has under 2,000 terms. Now 27 are scanned: those, and 22 short sums. None is scanned for want of room or of a rule.
Five more leave large nodes to their readers, and so run most of their plan whole: `one_kind_is_free`, `cap_every_call`, `reprice_every_plan`, `with_demand.raise_prices` and `everyone_settles_later`.

## The fixed cost

52,000 samples of seven small scenarios, 20 ms apart, found nothing that [the earlier profile](a-cold-request.md) had not. The allocator has about 8%, compiling kernels 8%, and parsing 6%. The largest whole part was the circuit, which a short sum now skips.
In 32 scenarios of 3 to 15 ms, finding the marked rows takes as many samples as running them. That is the next place to look.

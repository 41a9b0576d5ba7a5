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
| Let a circuit run all its nodes as one plan | It would keep the cost of the steps around it, which is about half of the loss in the smallest. |
| **Price the residual, if its shape is plain** | Chosen. A join must seem to have one partner and no further condition. So an estimate that is far too low is unlikely. |

Such a level's circuit is still built, since the work after a commit does not know a session's `long_scan_terms`. It is small.

**A node that is left to its reader counts its input as recomputed.** It had counted nothing, and its reader only the 51,000 rows between them. So a scenario that read five million terms looked light, and wanted no long level.

**An aggregate over units runs undivided once those are given up.** It had still summed each customer's part of each group, and then merged those.

**A long search begins with a sample** (`term_executor/src/frame/search.rs`). `move_half_the_customers` spent 42% of its request on finding half the terms, in short runs, and then ran all.
A strip that is partly marked now counts at its price, in the sample and afterwards. And the last filter of a search no longer cuts down dimensions that nothing will read.

**A level that replaces a scan serves at once,** and the next scenario orders its circuit. It had waited for that circuit, which for 4.7 million terms made it three requests late.

**Smaller things.** The running total under short runs went through memory for each row. An intersection with all rows is skipped. Many contenders of a `LIMIT` are read where they lie.


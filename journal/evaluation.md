# Evaluating a scenario

**The problem.** DuckDB reruns one node's share of Larkspur in 0.88 s on our machine. So a scenario has 4.4 ms at 200×,
and one that touches all 14.7 million terms has 44 ms, or 3 ns a term, from socket to socket. The terms and the table
of variables must also fit 8 bytes a call. And none of it may come from knowing the query.

**The shape.** `crates/evaluate` runs ordinary plans over *factored* rows: a term is a few codes into dimensions, and
whatever depends on one dimension is computed on its rows. What is left for a term is `sums[slot] += table[code]`.

Times are from `cargo run --release -p evaluate --example chains`, on one core of a 2.3 GHz Xeon with 2 MiB of
second-level cache. The machine was shared and often overloaded: when it was, all times rose by up to a half. So
alternatives were run in turns where the difference was small, and the tables give the least of 21 runs, in ms.

| Chain | Terms | What the scenario does |
|---|---|---|
| plans | 45 thousand | changes rates |
| customers | 600 thousand | also moves half of the customers |
| folded | 4.7 million | also changes discounts by seconds |
| calls | 14.7 million | also changes discounts by kind, seconds and id |
| listed | 500 of those | picks calls by id |
| invoices | 600 thousand | changes rates under a `round` and a `greatest` |

## Vectorised against compiled kernels

The first evaluator (edaec28) was vectorised throughout: one pass to look a factor up, one to multiply, one to add into
the slots. 89be09b fuses the three for sums that are linear in their coefficients, in a few loops that are compiled
ahead of time. Whether to go on and compile a loop for each scenario is [weighed below](#a-loop-compiled-for-the-scenario).

| | plans | customers | folded | calls | listed | invoices |
|---|---|---|---|---|---|---|
| Vectorised (9bf2aea) | 0.27 | 4.5 | 38.7 | 86.8 | 4.0 | 6.8 |
| Fused (89be09b) | | 4.3 | 23.7 | 53.5 | 2.0 | |
| A segment at a time through the whole plan (9de80d7) | | 3.2 | 20.3 | 46.1 | | |
| Bucketed terms, prefetching inside the loop (21b7b13) | 0.22 | 3.5 | 17.7 | 43.6 | 1.4 | 4.8 |
| Chunks of 4,096 rows, not 2,048 (7b3247b) | 0.20 | 3.2 | 15.9 | 39.8 | 1.2 | |
| Buckets for terms with an id too (b4d65b4) | 0.20 | 3.1 | 16.3 | 38.2 | 1.7 | 4.2 |

The second row is not fusion alone. About 12% of the first row's time for the calls was a mistake: a closure written
inside a function that is compiled for AVX-512 cannot be inlined into `Iterator::fold`, which is not, so a minimum and a
sum made one call for each value. The `vectorised!` macro now prevents that. The same commit stopped numbering the rows
of a dimension that are known to be distinct.

Everything else stays vectorised, through `exact`, so that there is one arithmetic. It costs 7 to 12 ns a term.

What did not pay:

- **Dropping the bounds checks** in the innermost loop: 37.8–38.6 ms against 38.8–40.4. They went later all the same,
  in favour of one vectorised check for each block.
- **One word a slot, not two**: 25.2 ms against 27.9 in C. It needs a spill whenever a count overflows. Not built.
- **Prefetching the slots**: no change in C. **Prefetching the next chunk all at once** only moved the wait from the
  unpacking to the prefetch. Asking for a few lines every 64 rows gave 23.5 ms against 27.9 in C, and is what we do.
- **Vector gathers for every `take`**: invoices went from 4.3 to 4.9 ms. Taken out again.
- **Reading four rows before adding any**, through chained iterators: one of them was no longer inlined, and
  `everything` went from 20 to 44 ms. Since eee3afd the loop has plain indices, and gets 1,024 rows at a time in
  buffers that stay in the first-level cache: 12.4 ms against 18.3.
- **Both words of a term in one vector multiplication** (289b22c, out again in dd9c088): 20.1–21.0 ms against 19.5–20.3.
  Putting the coefficients side by side costs what it saves. Unrolling eight times changed nothing either.

### A loop compiled for the scenario

f7cbe2a holds the scan of the calls in C, with Larkspur's skew and our packing and nothing above it. It is built once
with the widths as variables, as ours are, and once with them as constants and the unpacking unrolled, which is what
generating code for a scenario would add. It can also carry two or four scenarios' sums side by side in each slot.
The least of 21 runs, twice, in ms:

| Codes in a bucket | Ahead of time | Compiled for it | 2 scenarios in one pass | 4 in one pass |
|---|---|---|---|---|
| all 75 thousand | 25.5, 25.7 | 24.2, 23.5 | 32.4, 32.4 | 40.3, 40.5 |
| 1,024 | 15.9, 15.9 | 14.7, 14.5 | 19.6, 18.8 | 25.8, 24.6 |

Compiling gains 1.3 ms on the longest scan there is, and `cc` takes 180 ms to do it. A compiler inside the process would
be quicker, and we tried none: it would have to take less than that 1.3 ms. The scenario's own expressions are not in
the loop at all, since they are tabulated. So kernels stay compiled ahead of time.

### A shared pass

We had guessed that sharing could save only the reading of the codes. The table says otherwise: with the sums side by
side, four scenarios share each cache miss, and cost 6.3 ms each in place of 15.9. It is still **not built**. The loop is
about 15 of a scenario's 26 ms, so the gain would be at most a third, and only for scenarios that wait for the same
segment at the same moment with sums of the same shape. It would need runs that can stop in the middle of a plan for one
another. Small buckets gave about as much, to every scenario, and [combs](#combs) later gave more.

## The order of terms

The starting design suggested runs sorted by customer and month. `chains --sorted` feeds the encoder in that order.
At 9bf2aea:

| Order | Bytes a term | calls | listed |
|---|---|---|---|
| As loaded, ids ascending | 4.74 | 86.8 | 4.0 |
| By customer and month | 5.49 | 133.4 | 25.8 |

That is unfair to sorting in one column: the kernel is not made for runs, and each addition waits for the last to the
same slot. In C, running totals over runs took 9 ms where random slots took 20. But sorting makes the id cost three
bytes in place of seven bits, and takes away its zone maps, so 500 listed calls cost a whole scan. That scenario has
8.8 ms. So the order of loading won.

What remained of the idea is buckets. Terms without an id are bucketed by 512 codes of their largest dimension, which
keeps the slots in the first-level cache. Terms with an id keep its order inside a few large buckets, and each bucket
adds to the search for listed ids:

| Codes in a bucket (75 thousand a shard) | calls | listed |
|---|---|---|
| all | 39.1 | 0.95 |
| 40 thousand | 37.5 | 1.5 |
| 20 thousand | 36.9 | 2.6 |

That looks like little, and we first left it out. But a node of a cluster has four shards, not eight, so each has twice
the slots, 2.4 MB, and they overflow the cache. With `SHARDS = 4`, the calls took 51.7 ms before and 37.1 ms after
b4d65b4, which also let a segment hold a whole such shard. That commit chose 40 thousand. Since listed calls had the
less room to spare, 3917c62 went to 80 thousand: one bucket on a lone node, and two in a cluster, which was not timed.

### Having it both ways

The C loop showed what that compromise cost: 25.5 ms against 15.9. Since 59fc793 **only the id keeps the order of
loading**. All else goes into buckets of about 600 codes, and beside each id is the number of its term's bucket, in the
bits that the bucketed codes no longer need. Counting those numbers turns a place among the ids into a row, and a range
of ids into one run of rows in each bucket (`segment/load_order.rs`).

| | Bytes of `revenue_fine` | `touch_every_term` | `refund_listed_calls` |
|---|---|---|---|
| Two buckets (eee3afd) | 113.6 million | 35.5–36.9 | 3.6–3.7 |
| The id apart (59fc793, fc5326b) | 114.0 million | 24.4–27.4 | 3.7–4.7 |

The price is paid by a scenario that computes with every id, such as `call_id % 2 = 0`. The first one puts the ids into
the rows' order, and that copy stays in memory. Hashes or trees from id to row were not tried: they need two or three
bytes a term, which the budget does not have.

The fuzzer's tables are too small for buckets. So it was also run, for 2,000 cases, on a build that buckets every
segment and keeps any column apart. It found no difference.

### Combs

Combs and their loop were removed in b954bfa, for [terms in sorted runs](runs.md). This section tells of the code before that.

**The problem.** Forty `touch_every_term` at once took 200 machines 2.97 s of their 2, and `everything` missed its 50× in about
every second check. Half of either was the loop `sums[slot] += table[code]`, and another fifth the unpacking for it.

From here on the machine is a 2.3 GHz Xeon with AVX-512, shared with other work (load averages of 30 to 300 on 32 cores). Times are a
Python client's, asking one pinned node back to back: the least of 41, in ms, unless more is said.

We first asked in C what any such loop could reach, with the codes in the cache. These loops were not kept.

| The loop | ns a term |
|---|--:|
| Ours | 0.60 |
| With both indices in one word, shifted beforehand | 0.53 |
| With one word a slot, not two | 0.53 |
| With no two additions to one slot in sight of each other | 0.51 |
| Ours with two coefficients, as in `everything` | 1.05 |
| **No slots: a vector gather, added to a register** | **0.20** |

So polishing was worth an eighth, and only an order of terms that does without the store could do more. A shared pass would have helped only
bursts. A second copy of the terms in memory, in such an order, would have taken 44 MB a capture on each node, and time at first use.
Since d8da931 the *stored* order is such a one: 32 rows have 32 consecutive codes, and a block stores only the first of each 32
(`segment/permutation.rs`). The id stays in its own order, and each row now has a rank that leads back to it.

| | `everything` | `touch_every_term` |
|---|--:|--:|
| Buckets (9cee608) | 11.3 | 24.0 |
| Combs, in passes: unpack, test, look up, add | 10.2 | 22.4 |
| Looking up and adding in one loop, which also prefetches | 10.1 | 19.1 |
| All in one loop, in portable Rust | 11.6 | 27.8 |
| The same in AVX-512 intrinsics, with closures | 12.4 | 22.0 |
| Without closures | 9.0 | 16.4 |
| One funnel shift in place of two shifts (d8da931) | 7.9 | 15.2 |
| Products in 32 bits, one pass for the bounds (7c0a54a) | 6.4 | 15.0 |
| At d4f82d4 | 6.0 | 13.7 |

Only the rows with a hash were committed. **The order alone gained almost nothing**, against our reckoning: as separate passes, each waited for
memory by itself. Nor would the compiler make the one loop. It kept the codes on the stack, and it called the closures of `array::map`, which
cannot take on a function's instructions. So this is the one kernel that is written in intrinsics.

**Without AVX-512 there is little gain.** Built for AVX2 alone, the same machine takes 12.5 and 21.9. The old loop over the new order, built
likewise, takes 13.2 and 27.8. A scalar loop with its totals in registers (8b3e21b, out again in 0db5d96) took 13.6 and 22.3 where the passes took 13.7 and 23.3. Nothing was timed on ARM.

A fresh AMD EPYC without AVX-512 agrees. It ran `python -m speed run --jobs 2 --only revenue.everything revenue_fine` and then five bursts of
forty, on the two commits in turn. These are medians in ms, asked cold. The whole machine was slower for the middle runs, DuckDB too.

| | 9cee608, three runs | 93ed84e, three runs |
|---|--:|--:|
| `everything` | 15.4, 24.9, 20.6 | 13.8, 22.7, 21.3 |
| … times quicker than DuckDB, of 50 | 59, 77, 61 | 74, 61, **46** |
| `touch_every_term` | 28.9, 57.0, 31.6 | 26.7, 42.2, 24.0 |
| `move_listed_customers` | 4.5, 8.1, 7.5 | 3.5, 5.4, 4.1 |
| `win_back_and_move` | 5.4, 9.8, 7.7 | 6.3, 6.1, 5.1 |
| `refund_listed_calls` | 4.8, 6.3, 6.6 | 6.0, 6.7, 4.8 |
| Forty `touch_every_term` on one core, s | 1.14, 1.71, 1.22 | 1.04, 1.28, 0.92 |

**On that processor `everything` can still miss its target.** In the last run it took 21 ms while all else was quick, as it had at 1a481f3, and
we do not know why. A loop like the one for AVX-512, written for AVX2 and tuned on such a machine, is the next thing to try.

What it costs, and what else changed:

| | 9cee608 | d4f82d4 |
|---|--:|--:|
| Bytes a call, `revenue_fine` | 5.2 | 5.8 |
| Bytes a call, `revenue` | 1.5 | 1.2 |
| Capturing `revenue_fine`, s and MiB (three runs; the second column is d8da931) | 1.9–2.3, 79–87 | 2.0–2.2, 80–83 |
| `refund_listed_calls` | 3.6 | 3.2 |
| `move_listed_customers` | 3.1 | 2.4 |
| Forty `touch_every_term` on one core, s (five bursts; the second column is about 7c0a54a) | 1.02–1.25 | 0.63–0.97 |

A listed id now costs a search of its bucket for its rank, and `refund_listed_calls` first rose to 4.5. It came back by not reading the ids of
the picked terms at all, since the list that picked them is known to hold (2d34204). Listed customers are found a comb at a time.
Segments from before d8da931 cannot be read, so captures must be made again.

Tried, and no better than the noise: prefetching the blocks' directories; four copies of the slots for up to 400 of them; adding a pair of
words as one SSE vector. Going through a coarser level only if it is four times smaller, not two, took a cluster node's `win_back_and_move` from
4.2 to 3.3, and its `free_short_calls_and_move` from 14.0 to 14.7. It stays at two.

The fuzzer's tables are too small for combs. `term_executor/tests/it/runs.rs` holds random sums over larger ones to the twin, and TPC-H at scale 0.1
was held to PostgreSQL. A build that reorders every segment also passed 1,500 cases of the fuzzer.

### Other scenarios on single calls

Trying scenarios that Larkspur lacks, on `revenue_fine`, showed two gaps. The least of six:

| | 9cee608 | 36a96a9 | Why |
|---|--:|--:|---|
| Delete a range of 1,000 ids | 31 | 2.8 | Its two ends were estimated as independent, so it was never corrected. |
| 500 listed ids `AND seconds > 100` | 26 | 3.7 | The conjunction was one condition, which no zone map could answer. |
| Delete a range of 100,000 ids | 31 | 21 | A scan would take 14. |
| Delete 5,000 listed ids | 34 | **39** | Nearly every block of ids, and now of ranks too, is searched. |
| Change the calls with even ids | 317 | 78 | The first such scenario still takes 200 to 400, to put the ids in the rows' order. |

## Bits, not bytes

Byte-aligned codes would be 3 + 2 + 2 bytes for these terms, which with the variables is over the budget. Packed bits are
17 + 14 + 7, or 4.74 bytes with the dimensions. The interleaved layout unpacks any width in one loop, at about 0.12 ns
a value. The whole of `revenue_fine` takes 7.6 bytes a call, and `revenue` 1.9.

## Queries that it was not tuned on

TPC-H at scale 1, with the classes and scenarios of `crates/bench/src/tpch/queries.toml`, against DuckDB on one thread;
the least of three runs of each of 88 scenarios, on the overloaded machine:

| | Median speed-up | Slower than DuckDB | q1 filters | q12 joins | q17 joins | q18 values | q21 values |
|---|---|---|---|---|---|---|---|
| 7b3247b | 10.7× | 13 | 48.5 | 216 | 192 | 205 | 658 |
| d3c1ee3 | 26× | 10 | 1.0 | 45 | 19 | 72 | 285 |
| DuckDB | | | 248 | 92 | 53 | 227 | 161 |

The first join numbered both sides' keys together, which needed no index and was fine between dimensions. On a plain
key it wrote out every left row before it dropped any, and q17 ran out of memory and fell back to DataFusion. Now the
right side is indexed once, by a bitmap with ranks where the keys are dense enough. q1 was no fault of the evaluator:
`DATE '1998-12-01' - $days` was not seen to fall with `$days`, so every shipping date stayed a term of its own.

The slow scenarios that were left changed a column under a subquery on a large table, so that millions of terms were read
and joined. Most of those terms could never have found a partner. These figures are from `python -m speed run`, which
asks cold, in turn with DuckDB; medians in ms.

| Scenario | 56b0aee | 4075be5 | DuckDB | What did it |
|---|---|---|---|---|
| `q2.joins` | 19.4 | 1.2 | 16 | [confining a join](provenance.md#terms-that-need-not-be-stored) |
| `q4.filters` | 68 | 5.2 | 108 | the same |
| `q21.values` | 300 | 12 | 242 | the same |
| `q17.values` | 100 | 48 | 81 | the same, by keys that the scenario decides |
| `q12.joins` | 79 | 34 | 185 | The cost was the trial. It now sees only the variables that a statement picks (f534e4a). |
| `lanes.rezone` | 42 | 11 | 1,200 | A join on a range is made once for each combination of values (58660fa). |
| `lanes.fuel_and_no_overnight` | 263 | 1.6 | 1,200 | [a free parameter](provenance.md#terms-that-need-not-be-stored) |

**The target is still not met.** In that run the median of all 81 scenarios was 45× where 50× is asked, and that of
TPC-H's 66 alone was 27×. One was slower than the rerun: `q11.joins`, at 0.9×. Three more runs of it gave 2.2× to 4.5×,
and back to back it takes 4.7 ms against 13. We suspect that it meets the warming of a capture that has just been made.

What stands in the way of the median is not the evaluator. DuckDB runs most of TPC-H in 30 to 120 ms, so 50× is 0.6 to
2.4 ms. A scenario over a few dozen terms takes 0.5 ms back to back, but 1.5 ms after a pause of 50 ms. A fifth of that
is the client. The rest is spread thinly over parsing, binding, planning, logging and waking threads, and no function of
ours has 2% of it. Telling the allocator never to give memory back made no difference that we could see.
[short-path.md](short-path.md) goes on from here.

Variants of Larkspur's revenue at b4d65b4, in ms. The budget is in the heading.

| The sum is of | `cut_prices` (4.4) | `everything` (18) | `refund_listed_calls` (8.8) | `touch_every_term` (44) |
|---|---|---|---|---|
| the same, with `LEFT JOIN plans` | 1.2 | 16 | 6.6 | 40 |
| `seconds * greatest(rate, 0.001) * CASE WHEN discount > 0.5 …` | 1.1 | 29 | 96 | 86 |
| `seconds / 60.0 * rate * (1 - discount)` | 1.2 | 75 | 170 | 170 |
| `CASE WHEN kind = … THEN … END * (1 - discount)` | 132 | 135 | 222 | 212 |
| `round(…, 2)` of each call | 76 | 78 | 63 | 112 |

Where each value has its own number of places, as in the second and third, sums are neither packed nor corrected,
because the places that a sum shows cannot be subtracted. The last is opaque by nature.

The fourth was a gap in the rewrite: a `CASE` was multiplied out only if it was outermost. 3dc34e5 brings it there, and
`cut_prices` fell to 2.6 ms. But `everything` rose to 599, because the evaluator never gave memory back between segments,
declined, and left it to DataFusion. With 536f6cf it takes 100 ms. It and `touch_every_term` remain far over budget.

The same at 4075be5, as medians on a busy machine. The `CASE` of the third row is a new one of the same form.

| The sum is of | `cut_prices` | `everything` | `refund_listed_calls` | `touch_every_term` |
|---|---|---|---|---|
| `seconds * greatest(rate, 0.001) * CASE …` | 1.3 | 16 | 43 | 47 |
| `seconds / 60.0 * rate * (1 - discount)` | 1.9 | 76 | 122 | 113 |
| `CASE WHEN kind = … THEN … END * (1 - discount)` | 1.6 | 37 | 4.7 | 66 |
| `round(…, 2)` of each call | 80 | 83 | 3.5 | 120 |

Where a dimension decides the places, they are now counted in lanes of their own beside the digits (1382a67), so the first
row is packed. It is still not corrected. The second has places that differ from term to term, and digits beyond 64 bits.

## A warm benchmark flatters

Asked back to back, every scenario of Larkspur is within its budget. A check from outside asks once a second, with
DuckDB running in between, and the same scenarios then take from 1.5 ms more to twice as long. A profile of the slow
runs has the same shape as that of the fast ones, and no page faults, so we suspect cold caches and busy neighbours.
Medians in ms; the machine's load average was over 100 on 32 cores throughout, and we have no run on a quiet one.

| Scenario | Needs | Back to back (7b3247b) | Checked (b4d65b4) | Checked (3917c62) |
|---|---|---|---|---|
| `revenue.cut_prices` | 200× | 0.9 | 2.1, 503× | 3.1, 527× |
| `revenue.everything` | 50× | 15.0 | 27.2, **38×** | 31.3, **44×** |
| `move_listed_customers` | 100× | 5.6 | 9.3, 105× | 11.7, **76×** |
| `win_back_and_move` | 100× | 4.7 | 7.9, 118× | 8.8, **99×** |
| `refund_listed_calls` | 100× | 5.4 | 10.7, **86×** | 10.2, **87×** |
| `touch_every_term` | 20× | 42.3 | 47.2, 23× | 55.2, **19×** |
| `invoices.bigger_bundles` | 50× | 8.2 | 10.3, 127× | 10.4, 136× |

We have since seen a core run the same loop at two speeds, 1.6 apart, for seconds at a time, with the CPU time rising to
match. The likely cause is another guest on the same physical core. It is why figures here are the least of many runs or
come in ranges, and why a gain of less than a tenth could not be told from none.

The same check later, with load averages of 60 to 130. The first run failed.

| Scenario | Needs | Back to back (4075be5) | Checked (3158ebd) | Checked (4075be5) |
|---|---|---|---|---|
| `revenue.cut_prices` | 200× | 1.2 | 2.0, 440× | 1.9, 486× |
| `revenue.everything` | 50× | 12.2 | 21.4, **47×** | 14.2, 65× |
| `move_listed_customers` | 100× | 3.4 | 6.3, 139× | 6.4, 147× |
| `win_back_and_move` | 100× | 4.2 | 7.5, 119× | 7.3, 122× |
| `refund_listed_calls` | 100× | 3.8 | 8.0, 126× | 7.1, 197× |
| `touch_every_term` | 20× | 26.1 | 27.7, 34× | 35.5, 26× |
| `rated.raise_prices` | 20× | 1.1 | 2.6, 550× | 3.2, 555× |
| `invoices.bigger_bundles` | 50× | 10.3 | 13.6, 86× | 12.7, 113× |

The loops that `everything` runs are the same in both. It passes at the core's higher speed and can fail at the lower.

Three more runs were made at 58299c2, while the load average rose from 130 to 480. **Two of them failed.**

| Scenario | Needs | First | Second | Third |
|---|---|---|---|---|
| `revenue.everything` | 50× | 30.3, **33×** | 22.1, **49.5×** | 17.9, 63× |
| `touch_every_term` | 20× | 72.1, **16×** | 58.1, **19×** | 50.0, 23× |

All other scenarios passed in each. Back to back under that load the two took 20 and 41 ms, by the same routes and with
a profile of the same shape. DuckDB slowed by only a fifth. So these two have no margin on an overloaded machine, and we
still have no run on a quiet one.

## Two commits under each other's messages

By a mix-up of stashes, a0e83de holds the changes that 3ef0977 describes, and 3ef0977 those of a0e83de.

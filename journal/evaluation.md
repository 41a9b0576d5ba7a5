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

## Vectorised against fused kernels

The first evaluator (edaec28) was vectorised throughout: one pass to look a factor up, one to multiply, one to add into
the slots. 89be09b fuses the three for sums that are linear in their coefficients, in a few loops that are compiled
ahead of time. No code is generated while a scenario runs, and we built no such compiler. As a stand-in for what one
could reach, a C loop that takes both codes from one 32-bit word, with nothing above it, needed 22 ms for the calls.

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

- **Dropping the bounds checks** in the innermost loop: 37.8–38.6 ms against 38.8–40.4. The loop stays safe.
- **One word a slot, not two**: 25.2 ms against 27.9 in C. It needs a spill whenever a count overflows. Not built.
- **Prefetching the slots**: no change in C. **Prefetching the next chunk all at once** only moved the wait from the
  unpacking to the prefetch. Asking for a few lines every 64 rows gave 23.5 ms against 27.9 in C, and is what we do.
- **Vector gathers for every `take`**: invoices went from 4.3 to 4.9 ms. Taken out again.
- **Sharing a pass between scenarios** was not built. Reading the codes is 5 ms of the C loop's 28. The rest is each
  scenario's own additions, and two scenarios' slots would not fit the cache that one's barely does.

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

The target of a median of 50×, with no scenario slower than the rerun, is **not met**. The slow scenarios (in q2, q4,
q11, q17 and q21) change a column under a subquery on a large table, so that millions of terms are read and joined.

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

## Two commits under each other's messages

By a mix-up of stashes, a0e83de holds the changes that 3ef0977 describes, and 3ef0977 those of a0e83de.

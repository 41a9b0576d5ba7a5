# Fusing groups with what consumes them

**The problem.** Three shapes of the operator's hour took four to twelve times a loop written by hand. On one node with 15 million calls, `cap_every_call` took 259 ms of processor time,
`reprice_every_plan` 236 and `one_kind_is_free` 165. The loops take 37, 20 and 39 ms, without the check for doubtful rounding. The aim was 60 ms each.

## Where the time went

| Shape | Its plan | The profile, before |
|---|---|---|
| `cap_every_call` | Sums by customer and day, a `HAVING`, the first 50 | No machine code. Running totals 13%, the allocator 10%, unpacking 7%, converting to floats and back 11%, and twenty smaller passes. Millions of groups were made, of which 50 are wanted. |
| `reprice_every_plan` | 600,000 months by 200 plans, summed by customer and plan, then `min` | Machine code 16%. Writing 119 million pairs out 9%, summing them 7%, the allocator 9%, feeding 10%. The expression was compiled again for each of 2,400 chunks, and each chunk kept a bit for each pair. |
| `one_kind_is_free` | A running sum by customer and month, a filter, 16 groups | **30% went by before the first call was read:** 600,000 keys were numbered four times, to find the key ranges and to see that no two shards share one. Machine code 20%, adding to groups 17%. |

**A wrong guess.** The plan was to fuse the running sum into its groups. It was fused already. What looked like the numbering of groups was the numbering of key ranges, which only a call graph showed.

## What was built

**A sieve for groups** (`exact/src/fused/neighbours.rs`, `term_executor/src/frame/sieve.rs`). Making the groups in a kernel [had lost three times](long-scans.md#what-did-not-help), since writing them out costs more than finding them.
So the kernel makes none. It gives each row its group's aggregates so far, tests the filters on each group's last row, and names the customers who may have a group that passes. Only those go the exact way.
That a group's rows are neighbours is checked by the kernel. A row that is out of order, doubtful or failing keeps its customer, so no answer and no error rests on floats.
A sum that floats cannot hold, such as one of quotients, is bounded and not computed.

**A bar for `LIMIT`** (`run/limit.rs`). A large frame is taken in portions, each three times all before it. The rows so far give the value that a row must reach, and that is the sieve's filter. It serves plain rows and windows too.

**A product's groups in one kernel** (`frame/products.rs`). The small side stays in the tiles, the large side's values are repeated beside it, and each turn is added to its groups in vectors. The kernel is compiled once a frame.
The chunk that comes out has a row for each group, so whatever follows (`min`, a window, a filter) reads 10 million rows and not 119.

**Key ranges without numbering** (`frame/partitions.rs`, `separate.rs`). Runs that ascend in their keys are told apart by comparing neighbours. Frames that differ in one coarse key, such as the customer, share no key range.

**Rejected rows go to no group** (`exact/src/fused/survivors.rs`). Where rows are added one by one and a filter rejects half or more, the others are first moved together.

| Weighed, and not built | Why |
|---|---|
| Ruling out a customer by the sum of all their days | It needs addends of one sign, and rules out little where customers are alike. |
| Groups as the kernel's cells | A group that spans two tiles would have to be carried, in every step after it. |
| Sieving single groups, not key ranges | A key that falls late in a range would undo what was decided early in it. |
| A product's terms as the lanes | It needs a sum across lanes and a scattered store for each group and point. |
| One term a tile, as `SWEEP` has it | With 200 points, we estimate that starting the program costs as much as running it. |
| A product's groups as frames of their own | An aggregate above would hold all 10 million until the last had come. |

## What each change gained

**The whole program was not timed afterwards.** These figures are of the term executor alone: the same plans, written by hand, over 3.75 million made-up calls in two segments, times four. Customers are all alike there, which is the
harder case for a bar. Each figure is processor time in ms, the median of five, on a virtual core whose speed changed by 40% from run to run. Old and new ran in turn, and gave the same rows.

| Change | Plan | Before, each run | After, each run |
|---|---|---|---|
| The bar and the sieve for groups | `cap_every_call` | 109, 116, 146, 119 | 44, 56, 59, 56 |
| | The 50 cheapest days | 105, 111, 155, 115 | 43, 52, 55, 52 |
| | The dearest days, by a sum of quotients | 315, 327, 332, 355 | 48, 70, 69, 67 |
| The sieve alone | A `HAVING` that few days pass | 98, 102, 107, 129 | 27, 30, 31, 29 |
| | **No gain:** one that every customer passes | 108, 101, 129, 138, 148, 114 | 100, 118, 129, 139, 103, 107 |
| The bar alone | The 50 dearest calls | 35, 37, 42, 48 | 9, 14, 10, 14 |
| | **Little gain:** rows that come worst first | 33, 33, 44, 41, 43, 40 | 30, 38, 31, 40, 28, 29 |
| The product's kernel | `reprice_every_plan` | 96, 98, 139, 118, 140, 101 | 62, 65, 69, 88, 67, 70 |
| | The same by the minute, with ties | 211, 227, 206, 288 | 84, 116, 112, 85 |
| | **No gain:** 11 plans | 15, 13, 20, 20, 21, 14 | 14, 13, 17, 18, 19, 15 |

For `one_kind_is_free` each change was switched off in turn, in nine runs:

| | Least | Median | Worst |
|---|--:|--:|--:|
| Before | 64 | 78 | 96 |
| Only rejected rows left out (then from 30% on; about half pass) | 67 | 76 | 97 |
| That, and key ranges by their order | 58 | 62 | 88 |
| That, and frames apart by one key | 51 | 66 | 73 |
| All three | 48 | 63 | 70 |

So leaving out rejected rows gained nothing there, and now begins at half. Under a stricter filter it took 63 to 93 ms for 67 to 96, in twelve runs, which is barely more than the noise.

**A wrong guess.** A product's tiles were first kept to 640 rows, for the first-level cache. Tiles of 200, 400, 600 and 1,000 rows took 92, 74, 68 and 66 ms: starting the program costs more than the cache.

## On a node

One node of two quiet cores with AVX-512, 15 million calls and the hour's thirteen captures, warm. Each figure is the median processor time of five requests, in ms. The two programs ran in turn, three times.
The later one also has [the changes around the machine code](around-the-machine-code.md). Answers were not checked here.

| | acc4744c | 1d65fed1 | Aim |
|---|--:|--:|--:|
| `cap_every_call` | 150, 135, 178 | 49, 48, 63 | 60 |
| `one_kind_is_free` | 99, 92, 104 | 58, 57, 74 | 60 |
| `reprice_every_plan` | 145, 198, 185 | 89, 85, 109 | 60 |
| `itemised.cut_prices` | 24, 24, 26 | 14, 15, 18 | |
| `revenue.everything` | 20, 17, 21 | 12, 11, 15 | |
| A program, with its coordinating; the third pair only | 4.9 | 4.1 | 1 at a holder |

**Without AVX-512 the three gain only a tenth** ([those runs](cost-of-the-fixes.md)). Their kernels are then interpreted. That was not profiled.

## What stands in the way

Two of the three shapes are at the aim, and `reprice_every_plan` is not.

- A pair still goes through three loops: one repeats the term's value, one computes, one adds to the group. Each of 10 million groups is then unpacked into a vector for `min`. Adding within the machine code would spare two of the loops.
- The days are computed from moments of 45 bits, which are unpacked in two halves.
- A running sum is a pass of its own between two loops of machine code, and its rows go to their groups one by one.
- With one core, and so all four shards in one circuit, `reprice_every_plan` took 585 ms before these changes. Why is not known.

**Tests.** `term_executor/tests/it/streamed.rs` holds both kernels to the twin, on nearly sorted terms with masks, NULLs, ties and errors, and asserts that each path is taken.

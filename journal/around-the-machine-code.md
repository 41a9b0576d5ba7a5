# The time around the machine code

## The problem

In the operator's hour, 50 programs a second each change every customer's bill. One takes a holder 3.4 ms, where a loop by hand takes 0.2, and the target is 1.
`itemised.cut_prices` and `revenue.everything` take about 30 ms each, of which a third or less is machine code.

The first plan was to unpack inside the kernel, to reuse buffers between tiles, and to do once for a shape what is done for each request. The profiles showed three other causes, one for each shape.
All figures are of one node with 15 million calls, on two cores of a virtual Zen 5 whose other cores were compiling.

| Shape | Share of the scanning threads' time | Cause |
|---|---|---|
| A program, 597,485 terms | 35% machine code, 12% gathers and packing, 9% unpacking, 5% the allocator, 4% the system | The plan of a term is found through its customer. So each request joins 50,000 customers to the plans, copies three columns for each and packs them, and every term then reads a table of 400 kB at random. |
| `itemised.cut_prices`, 7.1 million | 26% unpacking, 15% making floats of 128-bit digits, 17% machine code | Its level stores `seconds / 60.0`, which has twenty digits and three packed planes, in the place of `seconds`. |
| `revenue.everything`, 3.9 million | 24% machine code, 15% unpacking, about 15% sieves and unions of marks | Three searches mark some rows each. The fourth finds that three quarters of the plans have changed, and all are run. |

## What was changed

**A shortcut** (`circuit/src/leaf/mod.rs`). The columns of a large dimension that lead to one edit get a narrow dimension of their own. It costs a code for each term, here 8 bits.
To sort by the plan instead would leave 12 terms to a cell, and a cell costs as much as ten rows.

**A rounded quotient by a constant is left to the kernel** (`provenance/src/split/region.rs`). It tells no fewer terms apart than its dividend, so the terms are as many.
This was tried before it was built, with a parameter as the divisor, which no level computes ahead: 29.4, 25.7 and 25.2 ms became 17.4, 21.1 and 16.4.
The other option was a dictionary of the quotients, in the encoder. That changes no plan, but needs two gathers a term, and was estimated at a quarter of that gain. Captures that are stored keep their terms.

**The join with the largest changed share is searched first** (`circuit/src/marks.rs`). To sample all causes together would serve more cases, but adds a run for each cause to every small scenario.

**Smaller things.** The cost of a set of all rows is no longer counted strip by strip. A tile claims memory only if it has found new groups. Wide columns reuse their buffers, which had been cleared for each tile.

## What each gained

Processor time of the scanning threads in ms, of two runs in turn, with requests 10 ms apart. A third run was not made. The coordinator's 2 to 3 ms come on top, and have not changed.

| Shape | Its change | Before | After |
|---|---|--:|--:|
| A program | the shortcut | 2.58, 2.89 | 2.00, 1.92 |
| `itemised.cut_prices` | the quotient | 25.1, 25.4 | 14.4, 14.7 |
| `revenue.everything` | the order of searches | 19.6, 19.7 | 12.8, 13.1 |

One build had all changes. That each meets another shape is all that tells them apart, and the smaller things were not timed alone. The node's circuits went from 1,332 to 1,281 MiB, and its cached levels from 84 to 30.

## What stands in the way

**A program takes 2 ms, and misses its 1.** In the first profile about 0.9 ms was spread over code that runs once a request, with cold caches: three small plans are filled in, pruned and run, and a kernel is compiled. No function there had over 1%, but for the allocator's 5%.
Keeping those plans and the kernel's steps for a shape is the next thing to try. A kernel's steps depend on the ranges of the scenario's values, so those would be part of the key.

Unpacking inside the kernel was not built. A block's width varies, so the code would take its shifts at run time. By reading, most of that time is cache misses, which only prefetches from within the loop would hide.
No profile was taken after the changes.

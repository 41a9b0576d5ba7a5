# An `ALLOW` that needs no guessing

**The problem.** Someone who tried a pricing team's quarter guessed `ALLOW` wrongly nine times. A statement that set the columns of two
lines was rerun, although those lay in the same terms. A mistyped value gave the baseline in silence. And the estimate could not be trusted.

Times are from one core and 5 million calls, on a machine whose load was 2 to 4 times its cores.

## Lines that combine

| Option | |
|---|---|
| Merge the lines into one class | Not built. It loses the committed level and the estimate of each line. |
| Admit a statement to several classes at once | Not built. A class that cannot affect a scan is left out of its terms, so its columns may be missing there. Every user of a valuation would have to know. |
| **Add the combination as one more class** | It is a class like any other, so nothing after the binder changes. A capture of an earlier version gets it at its next refresh, and reruns until then. |

On the 20 captures of three workloads, the finest level has exactly the terms that it had. It can grow: a `DELETE` may now read a column that
only a line without effect on the query names.

A combination comes last among a statement's candidates, and is dropped if a line sets the same limits. Otherwise its scope would have sent
validations from a line's own few variables to the table's files.

`SCENARIO name` is written out once, and the capture keeps the lines. To bind it at each refresh would let a dropped scenario stop the refresh.

## `ALL`

Against a narrow `ALLOW`, on 4d3e5e62. The best of 15 requests in ms, once the level is made, and the first request. One run.

| | Narrow | `ALL` | First, narrow | First, `ALL` |
|---|--:|--:|--:|--:|
| Revenue: every rate | 1.1 | 1.2 | 4 | 10 |
| … one family's rates | 0.8 | 1.0 | 2 | 4 |
| … students move | 1.2 | 1.1 | 2 | 3 |
| … a discount by kind of call | 0.6 | 0.8 | 1 | **104** |
| Monthly bills: every price | 13.7 | 12.8 | 23 | 16 |
| … every fee | 1.3 | 1.5 | 2 | 4 |
| … one customer moves | 3.0 | **5.9** | 90 | 33 |

Five of the seven stay on a committed level, in which inserts and join keys are still live. `ALL` takes 53 and 58 MB, against 3.0 and 6.6.

## No silent "no impact"

To count each statement's rows takes a query, which is as much as an everyday scenario costs. Instead the distinct values of the columns
that a condition reads are cached from the capture's variables, and the condition is evaluated on those vectors, with no plan.

In turn with 1f0d1c4d, three times 500 requests of about 600 µs: a scenario with a condition took 38 to 47 µs longer, and one without,
which skips all this, 25 to 33 longer. So the check costs about 15 µs. A miss, with its nearest value, costs about 35.

Only small tables were asked for. But under `ALL` the calls' variables are the calls, and `kind = 'roming'` is the likeliest slip. A scan for each new
shape would slow the first request, and one in the background would give the notice only the second time. So the first 8,192 rows are tried, and only a word
that they lack costs the scan. A list in which one of two words is wrong still gets no notice.

## Estimates

Statistics took keys for independent, and filters for a half. The estimate now counts the term queries on one shard of their largest table.
Against the finest level's terms, for 20 captures at 2 million rows on 8 shards:

| | Least | Greatest | Off by over 3× |
|---|--:|--:|--:|
| Statistics | 0.32 | 13.0 | 3 |
| One shard, and two for merged terms | 0.98 | 5.5 | 1 |
| Two also where the query has groups of its own | 0.98 | 1.44 | 0 |

The last rule was made for the one capture that missed. Against all the bytes of the capture, the estimate is 0.61 to 1.87.
Its price is a pass over one or two shards for each class. **On 8 shards that is about as long as the capture itself**, and up to 3.7 times; it took milliseconds before.
It falls with the number of shards. Shuffled terms are assumed to fold no further, and a table that is joined to itself off its key is sampled on both sides.

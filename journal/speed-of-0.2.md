# The speed of version 0.2

d818ea3, by `make speed` on an otherwise idle virtual machine of 8 cores (an AMD EPYC with AVX-512).

## Against the targets, and against 7c01512

7c01512 is of version 0.1. The two commits ran in turn on that machine, twice each.

| | Target | 7c01512 | d818ea3 |
|---|--:|--:|--:|
| Larkspur, the median gain | | 470×, 408× | 349×, 410× |
| `revenue.everything` | 50× | 8.4, 8.3 ms | **14 ms (43×)**, 11 ms |
| TPC-H and the two tariffs, the median gain | 50× | **46×, 42×** | **36×, 39×** |
| TPC-H alone | | 28×, 27× | 26×, 24× |
| Larkspur's captures, the slowest | 3× the plain query | 1.4, 1.1 s | 1.2 s (**3.1×**), 1.3 s |
| The other 26 captures, together | | 24.8, 21.8 s | 12.1, 15.1 s |
| Their plain queries, together | | 6.8, 5.8 s | 4.2, 5.0 s |

Captures are cheaper, and these scenarios are not quicker: the median one takes 1.1 times as long as it did. Seven of the 99 are over 1.3
times quicker in both runs, and seven as much slower. The worst are `q18.joins` (1.8 ms, now 59 and 72), `q18.values` (32 and 24 ms, now 133
and 100) and `q17.filters` (9 and 7 ms, now 15). The first is the price of the budget of work within which that version chose a capture's levels
([the journal](factorised.md)). The second reads as many terms as before, and why it is slower is not known. `everything` lost a loop that was written for it alone ([the journal](runs.md)).

## On reports drawn at random

    target/speed/python/bin/python -m speed costs --seed 50000 --cases 100 --rows 1000000 --verbose

There were ten such runs, from seed 50000 to 59000, seven cases side by side on machines of eight
cores. [costs-1000.txt](../speed/results/costs-1000.txt) has each case. No answer was wrong and no capture was refused. The time of 49 captures,
the gain of a scenario in 15 cases, and 6 estimates were reported. `--seed S --cases 1 --shrink` makes a small script of one.

On 1,000 reports that the cost fuzzer drew from fresh seeds, over a million rows each, against our own plain query:

| | Median | 9 in 10 | 99 in 100 | Worst |
|---|--:|--:|--:|--:|
| A capture's time, in queries | 3.8× | 8.4× | 15× | 28× |
| A capture's memory | 1.2× | 2.0× | 3.3× | 4.2× |
| A scenario's gain over a rerun (3,531 scenarios) | 8.0× | 2.7× | 0.9× | 0.1× |

No capture should cost ten times its query, and **49 did**. No scenario should be slower than its rerun, and **39 were**.

# What a cold request costs, and why plans are not kept by shape

**The problem.** A gain of 300 leaves under a millisecond where DuckDB's median rerun takes 260. The smallest scenarios took 2 to 2.9 ms after a pause.
The plan was to keep the bound, admitted and staged statement by its shape, and so come to a few hundred microseconds. **That was profiled and not built: it could spare about a tenth.**
[The fixed cost](fixed-cost.md) and [the short path](short-path.md) have the earlier work, on other machines.

All figures are medians of 15 to 31 requests from psycopg, with the node on one core of a virtual EPYC (Zen 5) and the client on another, at 59cdd347. *Cold* is after 0.1 s of idleness.
Programs that are compared were asked in turn. The machine's other cores were compiling.

| ms | Cold | Back to back | The circuit alone, repeated |
|---|--:|--:|--:|
| A server of ten lines of C, which answers nothing | 0.48 | 0.11 | |
| An empty statement | 0.56 to 0.72 | 0.10 to 0.17 | |
| `SELECT 1` | 1.45 to 1.53 | 0.21 to 0.35 | |
| `lose_a_region`, 1,135 terms | 1.96 to 2.12 | 0.60 to 0.66 | 0.02 |
| `revenue.cut_prices`, 33,000 terms | 2.82 to 2.91 | 1.17 to 1.62 | 0.18 |

So the client and the two wake-ups alone take half of what the goal allows, and the circuit's own code is five times slower cold than repeated.

## Where it goes

5,426 samples with their stacks, over three small wired scenarios, in percent of the node's time. A tenth more is the watchdog's, mostly between requests.

| Circuit | Attempts, level and wiring | Steps, staging and the last plan | Connection and session | Threads and the socket | Audit log | Names | Parse | Bind and admit | Rows |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 37 | 8 | 7 | 8 | 12 | 5 | 4 | 4 | 5 | 1 |

A plan by shape would skip binding, staging, wiring and most of parsing: 10 to 12%, or 0.25 ms. Names, rights and the audit log have to be done each time. None of these three needs a validation query.
The price would be a second way to every answer, in which a literal no longer decides its type, what folds, the level or whether the ranges prove a statement sound. No function has over 5%, and that is the allocator.

## What was tried

Both by a library that was preloaded, so that no build was needed.

| Cold, ms | As it is | The program's text on huge pages | … and its 12,449 sampled lines read when a request arrives |
|---|--:|--:|--:|
| `SELECT 1` | 1.51, 1.45 | 1.44, 1.34 | 1.35 |
| `lose_a_region` | 2.10, 2.12 | 1.95, 1.94 | 1.97 |
| `cut_prices` | 2.82, 2.82 | 2.72, 2.74 | 2.55 |
| `raise_prices` | 3.38, 3.03 | 3.02, 3.03 | 2.69 |

Reading those lines takes only 0.12 ms, and we expected it to spare a whole one. It spared about 0.3. So fetching code is the lesser part, and our guess is that the branch predictors, which an idle virtual core loses, are the greater. There were no counters to confirm it.
Huge pages would cost each node 200 MB for 5%. Neither was kept.

## Wrong guesses

- **That heavy scenarios are twice as slow through the wire.** They were, against a replay on an idle machine. Run at the same time, `cut_prices` of `itemised` took 10.5 ms alone and 11.3 through the wire, and four others agreed as well.
- **That memory is given back between requests and faulted in again.** Most scenarios have under ten faults.

The real gaps were elsewhere: circuits that found no room, first requests, tables beside a scenario, and a dashboard's repeats. [Circuits in the service](circuits-in-the-service.md) has those.

## What is left

Only running less code helps, by a few percent at a time. Compiling by a profile is still untried. A core that polls would stay warm, and would spend all its idle time on that.

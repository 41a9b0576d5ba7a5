# Booked work

**Built, and not on main.** It is on the branch `booking`, since it is not yet plainly better than [the door](overload.md#the-door). This page has its figures, and what to do next.

## The problem

Under the operator's hour every node guesses at the load, and corrects the others with refusals, give-backs and hedges. Version 0.5, optimised, on eight nodes of one core and 15 million calls.
They are one to two times slower than the machine, and one is lost after 48 of 120 s. People, quotes and programs are different users. One run each, before and after the loss:

| In time | Programs | Tariffs | Others | Everyday | Quotes | The tariffs' p99 | The longest batch |
|---|--:|--:|--:|--:|--:|--:|--:|
| With the list of 999 nodes | 7%; 0.4% | 15%; 16% | 35%; 24% | 46%; 22% | 69%; 20% | 56 s | 80 s |
| With their own list | 12%; 1% | 15%; 15% | 29%; 33% | 46%; 43% | 70%; 48% | 53 s | 24 s |

So a short list, which [rosters](rosters.md) bring, helps the batches and the time after the loss, and does not end the collapse.

## What is built

| | In `cluster/src/gather` | |
|---|---|---|
| The gate | `gate.rs` | A state machine with one list of bookings, by when they are due. |
| Reaching it | `booking.rs` | A dedicated voter or the first node, then the next, then the coordinator itself. Metrics, and `whatif.gate`. |
| The line | `line.rs`, `scheduler/src/suspension.rs` | Earliest due first, with up to three suspended. |
| Shards follow speed | `Line::stolen` | Time that another process took from booked work counts as busy when shards are handed over. |

The door, the backlog, give-backs, diversions and the pool of short scans are deleted. The manual's rules are rewritten.

Choices that were made on the way:

- **The price is the slowest holder's time by the clock,** and not processor time. It includes that node's speed and other duties, so the gate needs no speed of its own. Time in which the cores are idle does not count, or a query on a lake would shut the gate.
- **No classes with rates.** With such prices a rate would leave cores idle. Only the length of the list is judged, and cheap work finds room in it more often.
- **Shares are not by processor time.** People as one user take more of it than the programs do, so fairness would refuse the people. A user floods by how often he asks, each statement counting at least 250 ms.
- **Each gather books, and only a statement's first can be refused.** The later ones have shapes and prices of their own.
- **Hedges stay,** but only once a request is later than its booking. Without them a node that has just begun to limp would set every price.

## In the simulation

Seed 0. The slower nodes can do 20 scans a second.

| | Answered | The longest wait |
|---|--:|--:|
| 80 a second for a minute | 1,210 of a possible 1,200 | 1.05 s |
| … and a second user with 2 a second | all of his | 0.26 s |
| People with 47% of the time, beside a flood of cheap scans | 594 of 600 | 1.3 s |
| 60 a second on 100 nodes, while the gate is cut off; pauses; dies | 364; 348; 351 of a possible 400, and all of a modest user's | 1.25 s |
| A quarter of the nodes turn four times slower: the first minute; the third | 89%; all | 1.5 s; 0.4 s |

The possible 1,200 leave out the line that drains after the minute. **The door refused nothing in a like test of slow nodes,** since it diverted at once. Handing shards over takes 12 s of work.

**On 1,000 nodes the test of the gate's faults fails:** while the gate pauses, one of the modest user's 40 is refused (`NODES=1000`, seed 0). The cut passes, and the death was not reached. The cause is not found.
He has just a tenth of the time, so a new gate may take him for a flood. Or the old gate wakes with bookings whose releases it has missed. That run was before the last of the mends below.

## On eight nodes

As above, but **unoptimised builds,** 4 million calls a node, and 90 s. Both have rosters. One run each, before and after the loss. They show ranks at best: such a build is several times slower, and its programs count as light work.

| In time | Programs | Tariffs | Others | Everyday | Quotes | The tariffs' p99 | The longest batch | Shown after | Idle after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Half the load: the door | **100%; 55%** | 19%; 16% | 33%; 21% | 34%; 18% | 35%; 24% | 50 s | 19 s | 96 s | 35 s |
| … the gate at first | 3%; 0% | 19%; 12% | 28%; 17% | 35%; 9% | 58%; 10% | 55 s | 15 s | 71 s | 43 s |
| … the gate, mended | 5%; 3% | 29%; 33% | 42%; 28% | 53%; 46% | 92%; 77% | **6.0 s** | 3.5 s | 37 s | 15 s |
| A fifth of the load: the door | **100%; 99%** | 38%; 35% | 26%; 50% | 35%; 35% | 76%; 73% | 19 s | 7.3 s | 58 s | 37 s |
| … the gate | 35%; 34% | 63%; 54% | 55%; 41% | 63%; 52% | 87%; 85% | **3.7 s** | 0.8 s | 16 s | 15 s |
| A fifth, with `level_cache = off`: the door | **100%; 100%** | 87%; 58% | 90%; 68% | 65%; 51% | 90%; 81% | 9.0 s | 1.4 s | 18 s | 7 s |
| … the gate | 46%; 63% | 53%; 82% | 69%; 89% | 64%; 62% | 91%; 96% | 3.9 s | 1.3 s | 18 s | 4 s |

With the level cache on, the gate serves people, quotes and upkeep better, and bounds the waits. It pays with the programs, and at a fifth of the load it refuses 52 of the people's scans where the door refused 16. No quote was wrong in any run.
**With the cache off the door refuses nothing, and the gate 30% of the programs, on cores that have time to spare.** That is why it has not landed.
The gate and the line were not measured apart.

## What was wrong

- **A price that was shared with loose work.** A scan beside *k* long ones was charged its part of the time, while the line stood still for all of it. The simulation had no long scans, and passed. On real nodes programs waited a minute.
  Now lined work is charged all, and under overload only two long statements run.
- **Letting every booking run out by the clock.** The gate took a late line for served. Now only the first is, and a booking leaves early only when a later one has overtaken it.
- **Never refusing behind fewer than 16.** When nodes turned slow, that was 3 s. Now 8, or 16 in a burst.
- **Lowering the price of what is refused,** so that it gets measured again. Scans of 3 s came to pass for short, and held the line for 2.8 s. Long work now keeps its price.

## Next

1. Measure optimised builds with circuits. Only that can decide.
2. **A flood's light work waits behind people's scans,** and that is where the programs go. Try it ahead of all scans, with a bounded share. And a request of a few milliseconds is priced at 40, by reading since it has the line alone while
   unbooked threads share the core. Try several light ones at once.
3. Book the fills and baselines, give upkeep its quarter, and then delete `is_rushed`, `give_way`, `wait_a_little`, `is_fleeting`, the chores' pool and the head starts. At a fifth of the load the level cache keeps the nodes fully busy, and without it they are not.
4. Make `schema.txt` again, run all tests, and see that `explore::on_one_node` passes on a quiet machine. Find the refusal on 1,000 nodes, and run more seeds. Tariffs still wait over 2 s: each further gather of a statement gets its whole time anew.
5. Not begun: the hour as a check in `bugs/checks`, episodes of the promise check aimed at the gate, prices by shape in a view, growing pauses between a waiter's pings, and the other costs that grow with the cluster
   (rankings and percentiles of all customers, joins off the key, patches with a row for each customer, a refresh's many requests, small writes that wait for every node, voters that are replaced for being busy).

# Booked work

One gate admits work by its measured price, and every holder serves it in the same order. The code is `cluster/src/gate/` and `scheduler/src/line.rs`. It replaces [the door](overload.md#the-door).

**It was built twice. The first was on a branch that has been lost, and no code of it exists.** [Its figures and mistakes](#the-first-gate) are below, and the second was designed from them.

## The problem

Under the operator's hour every node guessed at the load, and corrected the others with refusals, give-backs and hedges. Version 0.5, optimised, on eight nodes of one core and 15 million calls.
They are one to two times slower than the machine, and one is lost after 48 of 120 s. People, quotes and programs are different users. One run each, before and after the loss:

| In time | Programs | Tariffs | Others | Everyday | Quotes | The tariffs' p99 | The longest batch |
|---|--:|--:|--:|--:|--:|--:|--:|
| With the list of 999 nodes | 7%; 0.4% | 15%; 16% | 35%; 24% | 46%; 22% | 69%; 20% | 56 s | 80 s |
| With their own list | 12%; 1% | 15%; 15% | 29%; 33% | 46%; 43% | 70%; 48% | 53 s | 24 s |

So a short list, which [rosters](rosters.md) bring, does not end the collapse. Nor do circuits: on [200 machines](where-the-time-goes.md) the door had 38% of the programs in time, and 0.7% after a loss.

## What was chosen

| Question | Not | But | Since |
|---|---|---|---|
| The price | The slowest holder's time by the clock | Processor time, metered at each switch of jobs. That of the slowest holder, but at most twice the mean | By the clock, a request of 4 ms was priced at 40, and hosts pause some machine of 200 in nearly every gather. The watchdog's samples miss most of a light job. |
| Slow machines, messages, upkeep | In each price | One *speed* at the gate, learnt only while a line stands | A foreseen wait is then the real one, by Little's law. With no line it does not matter. |
| A shape | The capture, footprint and level | The statement's words without its values, and the logarithm of the planner's guess | It outlasts a refresh, and covers sweeps and plain queries. |
| Where the gate is | A dedicated voter | The first holder of shard 0 | A holder sees every turn. So **every node keeps a ledger,** and a successor knows prices, users and the line. A lone node and a local scan use the same code, without a message. |
| When to refuse | By the wait alone | Only if the load of the last 6 s is over nine tenths too | It makes "nothing is refused while there is time to spare" a rule. |
| Who goes first | Shares of processor time | Tiers, by how often a user asks | People take more time than programs do. |
| Light work | One order with the scans | Ahead of all scans, for a third of the time | See the first mistake below. |
| The line | In the cluster's crate, with a count of suspended jobs | In the scheduler: permits by rank, and each tick the cores go to the first threads *that are ready to run* | A job that waits for a disk or a lock then holds up nothing. |
| Upkeep's quarter | Its turn in the line | A niceness of its own, five below a scan's | With one scan running on each core that is a quarter. In the line, each of a refresh's dozens of requests would wait. |
| Fills | An idle priority | One at a time in the cluster, with rests, and under load only for a shape that takes a twentieth of the time | A client that asks back to back leaves no idle time, and is just the one who needs a level. |

Deleted: the door, the backlog, give-backs and diversions, the pools of short scans and of chores, `is_rushed`, `give_way`, `wait_a_little`, the line for long passes, and head starts with their exceptions.
Three of those have heirs. Repair is still paced while a line stands, at 16 MB a second where it had 2. Bulk work still ranks by the time that it has used. And **`is_fleeting` stays:** it judges whether a level can pay, which no booking can.

## On five nodes

`bugs/checks/full_hour.py --seconds 60 --seed 1 --memory-mib 8192`: optimised builds, five nodes of **one** core and 15 million narrow calls, every capture, no fault. **One run each,** on cores of their own while the machine's others were overloaded.
People alone ask for more than such a core has, so no run passes the check. All but the first row have circuits that follow refreshes. A refusal counts as late. No quote was wrong, and all batches were committed.

| In time | Programs | Tariffs | Others | Everyday | Quotes | People refused, of 2,484 | A person's longest wait | The longest batch | … until shown |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The door, at 59cdd347 | 93% | 25% | 37% | 81% | 91% | 518 | 11 s | 2.5 s | 22 s |
| **The door** | 78% | 29% | 35% | 78% | 91% | 476 | 11 s | 2.5 s | 20 s |
| **The gate** | **98%** | **46%** | **84%** | **86%** | **98%** | **276** | 6.5 s | 1.0 s | 16 s |
| … refusing nothing | 100% | 33% | 69% | 82% | 96% | 0, and 25 timed out | 60 s | 1.2 s | 14 s |
| … serving in order of arrival | 44% | 40% | 25% | 81% | 95% | 337 | 5.5 s | 2.1 s | 18 s |
| … with no light work passing | 4% | 64% | 55% | 91% | 99% | 129 | 4.9 s | 0.9 s | 14 s |
| … with fills not booked | 99% | 41% | 75% | 83% | 96% | 378 | 9.0 s | 2.3 s | 63 s |
| … without hedges | 100% | 52% | 81% | 90% | 98% | 277 | 9.9 s | 1.1 s | 10 s |
| … nor those, and with circuits built as upkeep | 96% | 48% | 92% | 92% | 99% | 253 | 8.2 s | 0.7 s | 18 s |

Each row under the gate turns off one thing, by a switch that was not kept. The order gains most, refusals bound the waits, and booked fills keep the refreshes in time. Upkeep's quarter was not measured apart.
**The programs' third is paid by people:** without it half as many of theirs are refused, and nearly no program is answered.
Hedges caused nearly all runs that missed a circuit, 2,438 against 5. So booked work is now hedged only at two and a half times its siblings' time, unless it is light and there is time to spare. Then the last eighth is hedged early.

With `--people 0.4`, which the cores can just about do. One run each, before that change of hedges. The loss is of one node of the five, with seed 2, and its rows are of the 36 s after it:

| In time | Programs | Tariffs | Others | Everyday | Quotes | People refused | Programs refused | A person's longest wait |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The door | 96% | 53% | 52% | 74% | 92% | 58 | 79 | 10 s |
| The gate | 100% | 79% | 94% | 91% | 99% | **0** | **0** | 5.0 s |
| … beside 300 programs a second | 16% | 71% | 86% | 83% | 94% | 17 | 14,308 | 5.0 s |
| After a loss: the door | 42% | 37% | 34% | 79% | 92% | 63 | 838 | 23 s |
| … the gate | 48% | 23% | 71% | 78% | 93% | **151** | 419 | 19 s |
| … the gate, with that change | 60% | 31% | 73% | 78% | 95% | 109 | 319 | 18 s |

**After the loss the gate is not plainly better.** It refuses more people and fewer programs. Why waits of 19 s got through was not found. In the last run one waited 12 s even before the loss.
That run had all its copies 11 s after the load, and was idle after 25. In the two before it the check waited for a fifth voter, and never ended.
On a lone node, booking took about 24 µs of a request that is weighed as a scan, by a profile on a busy machine. An everyday scenario is not booked.

## In the simulation

Seed 0. The slower nodes can do 20 scans of 50 ms a second.

| | Answered | The longest wait |
|---|--:|--:|
| People with 46% of the time and a burst, beside programs with 20% | all of both | 2.2 s; 0.13 s |
| People beside a flood of scans of 4, 50 or 600 ms | all of the people's | under 2 s; with the longest, over seeds 0 to 5, 1.1 to **2.4 s** |
| People beside a scan of 8 s every second | all of the people's | 0.7 s |
| 60 a second through **1,000 coordinators,** while the gate is cut off; pauses; dies | 368; 371; 369 of a possible 360, and the line that drains | 1.7 s |
| … and a modest user beside them | all 120 | 0.7 s |

That cluster has 16 shards, so most of its nodes only coordinate and relay. The slow machines of `shedding.rs` are relieved by hedges.

## What was wrong this time

- **People first, to the letter.** Light work passed only in the time that more modest users left. Where people alone ask for more than the cores have, 8% of the programs were answered, and the door had answered 96%.
  They take a quarter of the time. Now a tier that asks for up to a third is sure of it, and that assurance falls to nothing for one that asks for all. The price: people's scans beside a burst wait up to a half longer.
  One new test had demanded 2 s there, saw 2.2, and now demands 2.5.
- **Hedges in the order of nodes.** When the budget was short, the same nodes' requests always found it spent, and their lines grew without end. A booked request now asks again.
- **A flood was modest for its first seconds,** since its rate was a mean over six. People waited 2.7 s behind it. A newcomer's rate is now that of its first moments.
- **Twenty scans of a new shape got in on one guess,** which was a quarter of their cost. People waited 7.5 s. Now two get in, and the others wait for the price. At first those did not count as asked, so their user passed for modest.
- **A new or returning gate took a flood for a burst,** and let in 5 s of it. That a user has no time to spare now travels with turns and bids. It travels as a time that runs out, or two gates would tell it to each other for ever.
- **No minor level on a busy cluster.** By reading, a cheap one would then never be made. It now only waits longest.
- **A tier that fell starved its own earlier work,** for the 4 s between two tiers. It now wears off slowly.

## Left

- **A cluster that turns from calm to overloaded lets in a burst first,** and those wait up to 6 s. Nothing tells that from a burst which will end.
- **Quotes and everyday scenarios are never refused.** The door shed quotes. Their cost is mostly their coordinator's planning, which nothing books.
- Shuffles ask the gate, and their cost is not measured. Nor is a coordinator's last stage, unless it is a scan.
- Light work waits for its ruling, one round trip. A coordinator could send it at once while it hears of time to spare.
- On 200 machines the gate did not see holders that fell behind. [The mends](lagging-holders.md) changed when a booking ends, who is refused first, and what shards follow.
- Small writes that wait for every node, a voter that is replaced for being busy, and a refresh's many requests are as they were. A waiter's pings do grow rarer now, to one in 750 ms.

## The first gate

It had one list of bookings, a price by the clock, and a line with up to three suspended. It was only ever measured in **unoptimised builds:** eight nodes, 4 million calls a node, 90 s, one run each, before and after a loss.

| In time | Programs | Tariffs | Others | Everyday | Quotes | The tariffs' p99 | The longest batch | Shown after | Idle after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Half the load: the door | **100%; 55%** | 19%; 16% | 33%; 21% | 34%; 18% | 35%; 24% | 50 s | 19 s | 96 s | 35 s |
| … the gate at first | 3%; 0% | 19%; 12% | 28%; 17% | 35%; 9% | 58%; 10% | 55 s | 15 s | 71 s | 43 s |
| … the gate, mended | 5%; 3% | 29%; 33% | 42%; 28% | 53%; 46% | 92%; 77% | **6.0 s** | 3.5 s | 37 s | 15 s |
| A fifth of the load: the door | **100%; 99%** | 38%; 35% | 26%; 50% | 35%; 35% | 76%; 73% | 19 s | 7.3 s | 58 s | 37 s |
| … the gate | 35%; 34% | 63%; 54% | 55%; 41% | 63%; 52% | 87%; 85% | **3.7 s** | 0.8 s | 16 s | 15 s |
| A fifth, with `level_cache = off`: the door | **100%; 100%** | 87%; 58% | 90%; 68% | 65%; 51% | 90%; 81% | 9.0 s | 1.4 s | 18 s | 7 s |
| … the gate | 46%; 63% | 53%; 82% | 69%; 89% | 64%; 62% | 91%; 96% | 3.9 s | 1.3 s | 18 s | 4 s |

With the cache off the door refused nothing, and that gate 30% of the programs, on cores with time to spare. So it did not land. A flood's light work waited behind people's scans, and was priced at ten times its cost.
In its simulation on 1,000 nodes, one of a modest user's 40 was refused while the gate paused, and the cause was never found. Its other mistakes:

- **A price that was shared with loose work.** A scan beside *k* long ones was charged its part of the time, while the line stood still for all of it. The simulation had no long scans, and passed. On real nodes programs waited a minute.
- **Letting every booking run out by the clock.** The gate took a late line for served. Only the first may.
- **Never refusing behind fewer than 16.** When nodes turned slow, that was 3 s.
- **Lowering the price of what is refused,** so that it gets measured again. Scans of 3 s came to pass for short.
- **A whole new deadline for each of a statement's gathers.**

# Which circuits a node keeps

## The problem

On [200 machines](where-the-time-goes.md#on-200-machines-again) a node built 378 circuits and evicted 300. Upkeep took more of the cores than the answers did, and refreshes showed after minutes.
The code that answers this is `dataflow/src/wired/room.rs`, with `upkeep.rs` and `kept.rs` beside it.

## Showing it on one machine

Three nodes of two cores, each first holder of 15 million calls, with the thirteen captures. Two things were needed that `bugs/checks/full_hour.py` did not have:

- **A limit of 5,900 MiB.** A node takes three quarters of its machine, so circuits had 1.26 GiB and not the 1.75 that we had reckoned with.
- **Each kind of request alone first** (`python -m scale.hour alone`), as on the machines. That leaves circuits idle for 30 s, and makes the large levels. Without it nothing was evicted, though the programs lost their circuit for half of the run.

The clients shared the nodes' six cores. To slow the nodes as well starved the clients, and that run was thrown away.

## What the circuits take

On one node, from the line that each build now logs at `dataflow::wired=debug`. Seconds are of one core, on a machine with AVX-512 whose captures ran five to ten times quicker than on the 200.

| Capture's finest level | Terms, millions | MiB | Seconds | Asked a second |
|---|--:|--:|--:|--:|
| `best_plan`: 10 million groups | 0.9 | **600** | 3.2 | 0.5 |
| `itemised`, sorted | 14.6 | 135 | 2.4 | 7 |
| `revenue_fine`, sorted | 14.6 | 135 | 2.6 | 0.5 |
| `dearest_days`, which lends its terms | 15 | 86 | 0.7 | 1 |
| `time_of_day` | 15 | 81 | 1.1 | 0.3 |
| `who_calls_whom` | 9.6 | 62 | 0.9 | 0.5 |
| `invoices` | 1.7 | 62 | 0.3 | 0.2 |
| `over_the_bundle`, which lends its terms | 15 | 28 | 1.1 | 0.7 |
| `revenue` | 4 | 26 | 0.6 | 1.4 |
| **The programs' level of `invoices`** | 0.6 | **5** | 0.04 | 50 |
| All committed levels, 40 circuits | | 1,330 | 14 | |

Cached levels take 270 to 570 MiB, and their circuits up to 300 more. Open terms took 1,900, much of it second copies and terms that a leaf had copied.
So the circuits missed their room by a tenth or two, and one capture has nearly half of it. **We had blamed the sorted leaves, and they are a third.**

## The causes

The first five are by reading, and agree with the counters. The first four were mended together.

1. **A circuit lapsed 5 s after a refresh** unless it had followed by then. The committing node went through the levels one after another, each time waiting for the slowest holder and for its builds.
   `ALTER CAPTURE … REFRESH EVERY` dropped them all. A lapsed one was built again *ahead*, also if nobody had asked it, and displaced any that was idle for 30 s.
2. **Each hedge ordered a build.** A second holder has no circuit and said so, and the coordinator then ran the baseline on all holders. That was limited to once in 5 s for each coordinator, of which there were 200.
3. **After each refresh a level without a circuit was scanned,** to give its baseline to a last stage that was too small to need it.
4. **A leaf was sorted if it fitted three times the room,** which is the allowance for the work. The finished circuit was then thrown away.
5. **A small circuit lost to large ones for good.** Once it had been too large for the last few megabytes, it waited for twice the room. By the count of refused runs, that befell the programs' circuit in at least two runs of three.
6. **Builds pushed the node over three quarters of its memory.** There it gave back every free block at each tick, and the kernel took 30% of the cores. That rule has been changed apart from this work.
7. **A level that had too many terms was tried again for each version.** With the others mended, term queries were over half of the upkeep in a profile.

## The options

| Option | Why not, or why |
|---|---|
| The most time spared for each byte, by measured times | Holders' clocks differ, so each would keep another set, and every scenario would be a scan on some holder. Not built. |
| Decaying counts of use for each byte | It needs a half-life. A short one thrashes, and with a long one an analyst who turns to another capture waits for it. Not built. |
| **Displace a circuit only if, while it was idle, the other's scans have paid for building both** | Chosen. Between equals that needs twenty misses in a row, so the first stays. It is counted in rows, so holders agree. |
| Let any that is idle for 30 s give way, as before | In the unit test's hour, where each of twenty circuits is asked every 10 s, builds then never end. With two minutes they do. |

The rule does not weigh bytes. `best_plan` keeps its 600 MiB for one scenario in two seconds, if it came first. A reserve for small circuits covers the worst of that.

Around the rule:

- Only a shard's first holder that is up builds, and it asks for a build only if it has the room and none is under way.
- A former version's circuit stays for as long as the capture lists its largest segment, which it does not after a purge. One in use follows at once, and any other every few minutes or with its next scenario.
  So an incremental refresh sends no request for circuits: each node sees to its own.
- A node remembers how much a stage needs. It sorts only within what it may keep.
- Large builds have half of the cores, and wanted ones go first. So a refresh always finds a permit on a node of two cores. The scheduler's classes were left alone.
- Circuits have 5/16 of the memory, and idle terms are closed while all caches together are over a half.
- A table's owner is chosen by its lineage, and remembers for ten minutes that it was too large. Coordinators could not: each of 200 would have to learn it.

## What it gains

The hour for 100 s after each kind alone, on quiet cores. Each column is one run, for the mean node. Shares of the cores are of the last 80 s. The driver gained further checks after the first run of "before" and of "rule".
"Rule" is 9c0afd89, with the first four causes mended. "All" adds the reserve, 5/16, the closing of idle terms, the memory of levels and one circuit for the programs. It also has the new rule for giving back memory, so the parts were not timed apart.

| | Before, seed 11 | Before, 12 | Rule, 11 | Rule, 12 | All, 11 | All, 12 |
|---|--:|--:|--:|--:|--:|--:|
| A shard went to another node | not known | not known | yes | not seen | yes | yes |
| Built | 112 | 73 | 79 | 32 | 69 | 82 |
| Built in vain | 21 | 25 | 10 | 12 | 1 | 2 |
| Evicted | 44 | 7 | 5 | 3 | 3 | 6 |
| Runs whose circuit was missing | 2,502 | 269 | 41 | 3 | 3 | 142 |
| … and hedges, which the row above included before | | | 772 | 180 | 388 | 912 |
| Runs without room | 1,087 | 3,344 | 385 | 269 | 50 | 20 |
| Upkeep, % of the cores | 19 | 7.5 | 5.0 | 4.2 | 3.0 | 4.8 |
| The kernel, % | 30 | 6.8 | 6.0 | 5.2 | 4.5 | 7.2 |
| Busy, % | 86 | 52 | 57 | 47 | 45 | 54 |
| The most resident, MiB | 5,327 | 4,451 | 4,332 | 4,170 | 4,125 | 4,730 |
| Terms read again, MB | 1,161 | 620 | 722 | 596 | **1,127** | **1,758** |
| A program's wait: typical; slowest 1%, ms | 137; 1,294 | 15; 133 | 20; 868 | 13; 136 | 12; 239 | **23; 833** |
| The longest scenario, s | 20.5 | 0.7 | 3.5 | 0.9 | 2.2 | **6.2** |
| The longest until a batch showed, s | 38 | 6 | 8 | 4 | 4 | 12 |

**Vain builds and runs without room are nearly gone, and no run broke down. The waits are no better than in the old version's good run, and in one run worse.** The worse runs are those in which a shard went to another node, which then led five of twelve
and built some fifteen circuits more. These programs are from before 5524d91e, which makes that rare. Closing idle terms doubles what is read again, probably by hedges, and the node is no smaller for it, since circuits take the room.
A further run of "all" on seed 11, without its last two mends, had 280 runs without room, and 14 ms for a program.

After the first 20 s a node found a level too large twice in 80 s. Before, it was told so 50 times, though not each of those was a pass.

## Wrong guesses

- **We took the first run for the rule.** On another seed the old version stayed just under three quarters of its memory, and was nearly as quick as the new. The rebuilds cost 3% of the cores there; the cliff that they lead to costs 35.
- **Three times the room is too little to build in, where the room is small.** In the first version circuits of 5 MiB failed in 9 MiB of room, and were remembered as needing 18.
- **One circuit for 600,000 terms** spares a program a pass. But counted by terms it also made `best_plan` one circuit of 600 MiB on one core. Shards are now divided by their work.

## How it is checked

Six faults were planted in the rule, and its unit tests failed for each. Of the tests through the wire, `more_circuits_than_fit_are_not_built_in_turn` also passes on the former version, which took 30 s to thrash.

## Not done

- **A program alone still takes a holder 3.5 to 4.4 ms of processor time,** where it took 3.6 to 5.7, and the aim is 2. With two circuits a profile had 63% in them, a seventh of the whole in compiling their kernels, and a third in messages and planning.
- Circuits of up to 200,000 terms that are in use are still built again at each refresh, as are the programs': that costs less than their backlog. It is about ten builds, mostly of 10 to 100 ms. A large one in use is built again once its backlog has cost as much, which `itemised` reached within 100 s.
- When a shard goes to another node, both build again for all captures.
- A refresh's own requests to the holders were not cut.

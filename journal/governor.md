# No one statement stops the others

**The problem.** A user found six short statements that each stopped a cluster of one-core nodes. They had three causes. Memory was
counted by operators' estimates, which a long text escapes. A cancel was seen only between batches, and planning ran on the network's
threads. And a job kept its permit and its priority for as long as it ran.

## The choices

Only the chosen designs were built. The others were ruled out by argument, and have no numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| How does work stop? | A checkpoint that unwinds. | One that returns an error: planners' walks and comparators return none, and `CASE` and the strategies retry after errors. |
| Whose is a block? | The thread's scope's. Blocks from 32 KiB up are found again by address. | A header in each block, which pushes powers of two into the next size class. Net counts alone, by which a load whose replies the network frees would seem the largest. |
| Who slices time? | The kernel. Each poll gets a thread, and a watchdog makes long ones nicer. | A Tokio runtime for each priority, as before: a few polls that never end take all its workers. |
| When is a permit shared? | After it has been used for a quantum. | One permit for each statement at once, by which five ordinary captures would need five times the memory. |

Counting is cheap (`cargo run --release -p governor --example overhead`, one thread of an idle AMD EPYC). A checkpoint takes 0.5 ns.
Allocating and freeing takes 6.2 ns for 5.3 at 64 bytes, 18.9 for 18.7 at 4 KiB, and 38 for 25 at 64 KiB. Many threads were not timed.

## Everyday scenarios beside each statement

    whatif-bench hostile --calls 10000000 --seconds 12

Five nodes, each on one core and with `--memory-mib 1024`, on the same idle machine; five such clusters ran side by side. Each
figure is of 1,200 scenarios, with every answer compared to the calm cluster's. Three runs of each commit, in turn. A scenario fails if it
has no answer after 3 s, and a node is frozen at twice its memory. The later commit has other changes too, among them the linear semi join.

| Beside | p99 at 7c01512, ms | p99 at 7abce7b, ms | Most resident, MiB | CPU in the second after, all nodes, ms |
|---|---|---|---|---|
| nothing | 4.7, 5.3, 4.3 | 5.4, 5.5, 6.9 | 110 → 141 | 30 → 40 |
| `forgotten_join` | 36, 20, 15 | 6.1, 6.0, 6.9 | 379 → 468 | 20 → 50 |
| `long_values` | 560 to 1,142 failed | 7.0, 7.5, 7.7 | frozen → 1,280 | frozen → 1,220 |
| `long_values_in_catalog` | 452 to 456 failed | 8.6, 11, 8.4 | frozen → 213 | frozen → 30 |
| `slow_kernel` | 398 failed | 7.5, 8.7, 8.4 | 169 → 224 | 1,980 → 50 |
| `slow_constant` | 478 to 480 failed | 5.5, 5.4, 4.8 | 115 → 184 | 2,000 → 30 |
| `large_products` | 11, 6.1, 5.2 | 5.8, 5.8, 5.1 | 471 → 646 | 4,970 → 50 |
| `repeated_keys` | 5.1, 5.5, 5.3 | 6.8, 6.7, 7.2 | 153 → 268 | 30 → 50 |
| `large_manifest` | 755, 362, 199 | 12, 12, 17 | 1,891 → 537 | 560 → 40 |

The last two columns are the worst of the three runs. At 7abce7b no scenario failed, and the longest wait was 29 ms.

## What got worse, and what is not explained

A lone node on one core with 15 million calls, in the same runs:

| | 7c01512 | 7abce7b |
|---|---|---|
| One client flat out on `revenue.cut_prices`: p50, ms | 0.8, 0.8, 0.6 | 0.8, 1.2, 1.0 |
| … p99 | 1.1, 1.4, 1.0 | 1.3, 2.7, 2.4 |
| Eight clients: answers in 6 s | 11,377; 10,582; 12,417 | 11,477; 10,237; 10,672 |
| … p50 | 4.3, 4.6, 4.1 | 2.5, 2.7, 2.5 |
| … **p99** | 8.2, 9.0, 6.6 | **37, 43, 41** |
| The plain query, s | 1.16, 0.88, 0.88 | 1.83, 1.00, 1.31 |
| Capturing `revenue`, s | 4.0, 3.3, 2.8 | 5.8, 3.8, 5.6 |

- **On a saturated core the slowest 1% waits five times as long.** We expected the same p99 and a worse mean. Scenarios used to be served
  in order of arrival by one network thread and four permits. Now up to sixteen threads are runnable, and the kernel picks. The likely
  mend is to keep the interactive pool's tasks in line while its running polls are younger than a millisecond or two. It has not been tried.
- The plain query and the capture are slower. Between the two commits every read also came to be copied and checked, and the two
  causes were not timed apart.
- Beside `long_values` a node is resident at five quarters of its limit. The watchdog counts allocated bytes, not the program's pages
  or the blocks that the allocator keeps. The nodes also use 0.2 s each after the clients have left, perhaps to give that memory back.
- One allocation inside a library cannot be refused. Batches are bounded so that none is large, and that is all that guards it.

## Wrong guesses

- A coordinator was first demoted with its statement. But it holds the lock under which the node renews its lease, so everyone would have
  waited for a starved thread. Now a running job is demoted for its own time, and only new computing jobs for the statement's.
- DataFusion's tasks first shared their parent's scope. One that outlived its parent could then not be stopped.
- Checking a user's rights at each statement was not enough: `ALTER USER` read the account and wrote it back over a `DROP` that had come
  between. It is now a compare-and-swap.

## Short polls wait in line

Giving every woken task a thread made the slowest 1% five times slower on a saturated core: up to 16 threads were runnable, the
kernel preempted requests midway, and some then waited for dozens of others. The median *improved*, which is how it hid.
Now the interactive pool runs one short poll for each core, and a poll that passes 2 ms gives up its place.

One core of an EPYC, the load on a second core, two machines, three alternating rounds on each, 4 s a run. The ranges are over all six.

    whatif-bench setup … --calls 300000 --copies 1 --only revenue
    whatif-bench load … --only revenue.cut_prices --checks 0 --seconds 4 --flat-out --analysts 8

| ms | 7c01512 | A thread for each task | One short poll a core |
|---|---|---|---|
| Eight clients flat out: median | 1.5–1.8 | 1.0–1.3 | 1.4–2.6 |
| … slowest 1% | 2.9–3.9 | 12.8–18.1 | 1.9–7.2 |
| … thousands of requests | 17–22 | 15–21 | 11–23 |
| One client: slowest 1% | 0.5–0.7 | 0.5–0.8 | 0.5–1.4 |
| Bursts of forty: the longest of 160 | 12–18 | 15–48 | 9–42 |

The longest wait in a burst is still worse than it was in half of the runs, and we have not found why. The price of the line is
that forty *heavy* statements that arrive together hold a cheap one behind them up by 2 ms each. That was not measured, and
the benchmark of hostile statements has not been run again since.

# The planted bugs

## The first whole run

`promises/planted/run` ran on the code of cd0d531d, optimised, two at a time, at a load of 100 to 240. The seeds were 1 and 80010. **It caught 17, and [missed `lease-from-the-answer`](bugs/check_misses_a_planted_lease.md).**
None of the nine controls broke any promise. Eight wide patterns were then narrowed to complaints of that run. The lab's disks [have since changed](bugs/labs_power_cut_zeroes_synced_files.md).

## In refreshes, caches, leases, zones and restores

A tester who wrote none of that code planted 13 bugs in one unoptimised build of cef33802, each behind a value of `PLANTED`. The seed was 80010, and the load on 32 cores 80 to 280.
**Seven were caught at once, and six were missed.** Five of those needed a stronger recorder, and one a larger cluster.

| Planted | At first | What the judge found |
|---|---|---|
| `mask-unseen`: a refresh overlooks a table's new masks | Caught | Answers of no stage |
| `terms-unmasked`: a layer is added, and the old terms stay | Caught | The same |
| `layer-left-out` of a merge | Caught | 10 reads and a restored story from before the refresh |
| `merge-undoes-a-refresh`: an overtaken merge commits | **Missed twice** | 2 reads that were older than an acknowledged write |
| `level-never-dropped` | Caught | Caches were not empty with every capture dropped. |
| `level-of-an-old-version` is read | Caught | One stale answer |
| `named-shard-left-out`: a stage that names keys wants one receipt too few | **Missed** | 3 answers of no stage |
| `lease-from-the-answer`, and not from the heartbeat | **Missed twice** | 8 stale answers |
| `lease-too-long`, by half | **Missed** | One stale answer |
| `commit-in-one-zone` | Caught | 16 files of an acknowledged load were in one zone. |
| `holders-in-one-zone` | **Missed** on 7 nodes | On 12, a table was lost with its zone. |
| `restore-shows-its-lots` | Caught | A ledger and 12 stories of no backup |
| `restore-forgets-masks` | **Missed** | Both restores brought deleted rows back. |

Some of the seven were caught by what had just been added with them in mind: `load_without_two_holders`, a restore in lots, and a story with a distribution key.
Those that drew one or two complaints may slip through another run.

| Why it was missed | What changed |
|---|---|
| Hardly any write came during a merge. A new story then raced the two, but read at once, and its next refresh covered the harm. | It waits 4 s before it reads. |
| Only one probe named several keys, and none chose a distribution key. | The story of layers is also told by customer, with four such probes. |
| The member that wakes to an old answer has slept 16 s, longer than its heartbeat waits. A first new episode paused the delegate for a whole heartbeat, and the member never got an answer, presumably since it had turned away. | `members_last_answer_comes_late` provokes a heartbeat by an unknown name, and pauses the delegate for only 0.2 s. |
| A marooned delegate also votes. Presumably writes waited for its successor until even the longer lease was over. | The same episode, in which no voter is lost. |
| On 7 nodes the largest zone has three, and presumably no shard had just those. | Nothing. The bug is tried on 12. |
| On starved cores no story had come to its masks when the backups were made. | A table and a capture have masks from the start. |

`shard-left-out` no longer applied, so `promises/planted/run` could not have started. It was mended, and 846 of 2,567 answers differed. The other four old bugs were not tried again.
The runs were started by hand, some without their restores. The patches were then moved to later code, where they apply, but have not been built, and `promises/planted/run` itself was not run.
None is in the exchange or in lakes, which came after the build.

## The first run

[The check can fail](../docs/promises.md#the-check-can-fail): `promises/planted/run` caught all five of its bugs, with seed 1, at f8efae4.
Later runs are in [promise-runs.md](promise-runs.md).

| Planted | What the judge found |
|---|---|
| A skipped sync | After the first blackout a table could not be read, and health never returned to 0. |
| A commit on two copies | The same, after the first blackout that ruined two disks. |
| A shard left out | 405 of 2,099 answers differed from PostgreSQL's. |
| A shard counted twice | 5 of 1,978 answers differed. |
| A voter that returns without catching up | 215 checks found acknowledged writes missing. |

The judge of transactions was tried once on a real record that was falsified in seven ways, and caught each: a lost transaction, a refused
one that showed, a stale table, a stale capture, two snapshots in one transaction, a wrong number, and a capture that moved without a refresh.

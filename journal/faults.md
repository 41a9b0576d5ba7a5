# What the faults found

The check in `promises/` was written from the interface alone, before its author had read any of the
code. [docs/promises.md](../docs/promises.md) has what it does, and [promise-runs.md](promise-runs.md) its figures. This is what it found.
The bugs that the simulation found are not here.

## 1. A file damaged while it is being read (fixed in 0864b1e and cbb41a5)

**Seen** twice in the first 425 faults (seeds 14 and 15): a client of a healthy node got `XX000 Parquet
argument error: EOF`, and `Unable to decode the encoded schema`, while another node's files were being
spoiled. Two good copies existed.

**Cause.** The store checks a file's hash, and then its time stamp before each use. But Parquet is read by
path and large segments are mapped, so bytes keep coming from the file after the check. We saw errors
only because the damage hit a footer. In a data page it would have been a wrong answer.

**Options.** Hash on every read: that reads every byte once more for every scenario, and was not built.
Or look at the stamp again *after* reading, one more `stat` a file: a `Seal`. What a stage produced, rows
or an error, counts only if its seals are intact.

**The first fix was not enough.** It turned damage into an I/O error, on which a gather asks another copy.
We guessed that the remaining case, a stage that the damaged node runs for its own client, would come
once in some thousands of faults. It came twice in the next 400 (seeds 15 and 51), as `58030`. The guess
had counted only Parquet, while the fix also sealed small segments, which every scenario opens, and which
are copied into memory and need no seal. Now those have none, and a stage begins again on fresh copies if
no row has left yet.

## 2. Refused for a shard that the coordinator itself held (fixed in 0a8298d)

**Seen** once (seed 14): one node behind a partial partition, another losing packets, and a third, healthy
one answered `WI002` after 10 s, naming itself among the shard's three holders.

**Cause**, from reading the code (6357430 adds a test for it). A holder that still lacks some segment of a
shard declines the first order, and is to be asked again later to run it anyhow. If both other holders
were then *silent* rather than dead, the hedge against them retried until the deadline, with the first
holder still on its list of nodes not to ask. Now every further round asks those that declined again.

## 3. Acknowledged loads lost after a commit on a bare quorum (fixed in 2c28b0c, and for five nodes in 16ab56f)

**Seen** in four runs (seeds 23, 24, 33 and 42). Four of seven nodes are cut off, and the other three
acknowledge loads. Two of those three then stay away for 45 s, and the third returns on an old disk.
After 20 s the voters gave up on the silent two, and the old disk and two laggards elected a leader. The
loads were gone for good, replaced captures answered again, and nothing was refused. That is past two
losses, where the service may refuse but must not be wrong.

The first version of the episode missed this: it kept the two away for only 12 s. The longer one was
added after reading that the voters wait 20 s.

**Cause.** To the three that are left, this looks exactly like a power cut after which two machines never
return, from which they ought to recover. No rule at that moment can tell the two apart.

**Options.** Never give up on a silent voter: then a blackout that destroys two machines needs an operator.
Or never let a change rest on just three logs: with four, any quorum has two of them, so one may be old.
We chose the second. A write waits for four voters before it begins, before its swap, and before it is
acknowledged. The price is that with two voters down, writes wait until one has been replaced.

**Five nodes** with two down have no fourth voter. At first they went on taking writes, and
`forgetful_voter_and_a_long_absence` went on failing there. We looked for a way to keep both, such as having
the three note in the catalog that they are alone. But the old disk may be from before the note, and the two
laggards never saw it, so those three again look just like the survivors of a power cut. One of three things
has to go: writes with two down, reads after a power cut that two machines do not survive, or safety. Only
the first is not promised. Such writes now get `WI002`, until a node returns or an operator retires one.

## 4. The cluster never returned, because a learner still believed in its leader (fixed in 2b96375)

**Seen** once, after more than 1,200 faults (seed 83). Three voters restarted in the second during which a fourth
member was being handed to a learner. Two minutes later no node served, and no voter had resumed.

**Cause.** Stopped voters resume from their disks only if no node reports a leader; otherwise they wait for
that leader to add them again. A Raft learner never stands for election, so it never gives a dead leader
up, and reported one for ever. Now only a voter's word counts.

The window is too narrow for chance, so `quorum_lost_beside_a_learner` aims at it. Before the fix it
stranded both of two clusters, at the second and the fourth try. After it the same two seeds pass.

## 5. A scenario that shuffles waited for seconds, or was refused (fixed in 55e6e27, if its rows fit in memory)

Found when a tenth of the check's scenarios were given `gather_limit_rows = 0`. On 12 machines they waited up to 5.5 s for two
silent nodes, 12 s for two that came back empty, and 17 s behind a partial partition. On 26 nodes nine were refused. A shuffle had
a capture's ping timeout, chose its nodes by the coordinator's suspicions alone, watched them for 1.5 s after a failure, and gave up
after four attempts rather than at the timeout.

The shuffle itself was mended first. Each attempt now begins with a roll call, which is an empty gather, so it uses the nodes that a
gather would. It has the gather's ping timeout, also in staging, and its idle links are pinged. That is enough for nodes that are down.
But it still needs the catalog, every disk and every link, and no choice of nodes by the coordinator sees a cut between two others.
So after 0.4 s, and 0.5 µs for each row, a plan without shuffles races it.

The longest wait of a scenario with that setting, on a node that is no victim. One run each on one machine, at load averages of 50
to 350. "Mended" is 55e6e27 with the stand-in turned off.

| Run | Scenarios | Before | Mended | With the stand-in |
|---|---|---|---|---|
| 12 nodes, two down (seed 201, 120 s) | 177 to 226 | 7.2 s; 20 past the bound | 1.87 s | 0.62 s |
| 12 nodes, two behind one-way or partial partitions (seed 203, 80 s) | 160 and 181 | | 13.5 s | 0.49 s |
| 26 nodes, two down or ailing (seed 103, 200 s) | 363 | 5.9 s, and refusals | | 0.53 s |

The three mended waits over 1.5 s all began as the catalog's leader was lost. With all nodes up the median was 55, 37 and 46 ms
in the first row's runs, so the roll call's cost is lost in the noise.

Not done: scratch rows that need no catalog and no sync. With one copy, the stage that reads them could no longer be hedged, and
they would need a collector of their own. So a scenario too large to gather still waits for an election and for slow disks, and
repeats its whole shuffle for a lost node. Only small rows were tried, sent down this route by the setting.

Nor was the failure on 200 machines fixed. Fewer receivers would make fewer connections in all, but each would still open 200 at
once, and would hold an open segment for many more shards. `docs/operating.md` gives the limit.

## 6. A retired node retired again when it came back empty (fixed in 8627cce)

**Seen** in the first run that retired nodes (seed 109). A node exited, as `cluster retire` says it will, and was started at once
on an empty disk. It joined, served, and exited again, three times over. Nothing was wrong or lost.

**Cause.** The order to retire was kept by address until the controller had seen that address down, which each restart put off.

We first made the episode wait until `whatif.nodes` had dropped the node, as the crate's own test did. On review that was looser
than the interface, which says that a node's command works on an empty disk. So the wait was taken out again, and a node now exits
only once it is off the list. The same seed passes.

## 7. A load that was read, and then forgotten (fixed)

**Seen** once in 829 faults at f201bf8 (seed 303, seven nodes, `forgetful_voter_and_a_long_absence`). A load was under way when two
voters died, 0.3 s apart, and then its coordinator, so its client heard nothing. Scans on two nodes showed it. Half a minute later
two more voters went away for 45 s and the last came back on an old disk. The catalog resumed without the load, and 81 later
checks missed it. Nothing that had been acknowledged was lost.

**Cause**, from the logs and the code. The fix for bug 3 looks for a fourth voter before the swap and before the acknowledgement.
One that dies between the first look and the swap leaves the swap in three logs. The writer then waits, but readers do not.

**Options**, on paper:

| Way | Why not, or why |
|---|---|
| Readers wait for a fourth voter before they take a new version | Five nodes with two down would refuse that name, which breaks a promise within two losses to mend one past them. |
| They answer the old way until a mark says that four have it | Our first idea. But the *mark* can be in three logs, be read, and be forgotten. Any number of steps has a last one that flips the answer. |
| The same, and readers ask the voters whether one has resumed | Sound, but the voters must remember when they resumed, and tell a quorum. |
| The same, and readers go by their own clock | Chosen. The catalog forgets only after 20 s without a leader, and every node knows whether it has lived through such a gap. |

So a change is proposed, and enacted once four voters have the proposal (`proposal.rs`). A proposal is never withdrawn, and only a
node that finds one on starting, or after a gap, waits for it. A write costs one more transaction; a read costs nothing.

**That was too strict at first.** The check's author attacked it with five nodes, two lost during a commit, and a third restarted
6 s later (seed 403). The restart is a gap for everyone, so all refused that name until a fourth node came. A proposal that
waits half a second for voters is now *suspended* by a node that can vouch for it, and a suspended one is never doubted. If the third
loss comes before that, the name is still refused. By the table's second row, nothing could safely answer there.
At first only voters suspended, after a second and by polling, and that took over 4.8 s once in six episodes. Now the writer does too.
The same seed then failed at 8 s: the writer had looked for four voters, waited for two paused nodes to take its manifest, and only then
proposed. It now looks last.

**A second reader found that the fix could lose a table**, before any run did. A writer that outlived the forgetting removed its
record, which was all that kept its manifest from the collector, and the proposal then named nothing. Our test had always killed the
writer. A proposal now protects its segments itself. The same reader saw that a voter which takes 1 to 2 s to answer would have a
proposal suspended and resumed for ever, so a resumed one gets more time.

Two more holes turned up while we read the code for this. "In touch" was a voter's own word, up to a second old, and now it is a
linearizable read from each. And a notice was kept until the catalog's revision passed it, though a catalog that has forgotten
gives revisions out again.

`simulation/forgetting.rs` loses the two voters at 400 different moments of a swap. It fails without the margin before the
enactment (seed 2), and without the readers' doubt (seed 20).

**Aiming at it from outside.** Killing the fourth voter under nine more writers missed the window in three runs of three. With 40 to 160 ms of
delay on every link, and all victims stopped at one instant, `shown_by_three_voters` caught f201bf8 in both runs (seeds 401 and 402, five and
seven nodes): a capture that readers had seen replaced answered the old way again, and another was gone. Both seeds pass at 93ed84e, as does 303.
`forgotten_under_living_writers` aims at the second reader's bug, and missed it in six runs at 2d34204.

## 8. Health cried wolf on a busy cluster

**Seen** with seed 350: 50 nodes on 12 saturated cores never all said 0 in one pass. We had put it down to starvation. It was that, and
three faults of ours. A holder that was slow had been passed over for a substitute, and health counted its copy as missing, though there
were three. Every node asked the catalog before it answered. And the asker's own call to the catalog came before the survey, not beside it.

A node now audits by its lease, and lists what it lacks and what it keeps for others. Matching those two lists alone (d70c072) brought false
counts back, since a copy can move home between two nodes' audits, so what is still missing is asked for once more. Health must still hear
from *every* node, where a scenario can pass over the slow ones, so on a starved machine it remains the slowest read.

How we knew: 50 idle nodes use 0.1 core, and answer in 22 to 54 ms. Under the check's load health took 1.9 s in the median, and a scenario 0.3 s.
Listing all disks each second showed 283 of 7,282 new segments with a copy away from their holders, while all nodes were up. The seed was run
unchanged after each fix. It failed at f201bf8, bc44894 and d70c072 on 8 cores, the last two shared with another run, and passed at 93ed84e on its first 12.
On those 8 cores two captures at d70c072 also took over 60 s, and writes with a timeout of 2 s were refused, so the pass owes something to the cores.

## 9. A leader that had lost its quorum removed the voter that would have restored it

**Seen** three times in 1,479 faults at 93ed84e (seeds 403, 501 and 512). In the first there were five nodes, two down, and a third restarted within 1.3 s. The leader had not yet stepped down, saw a
stopped voter, and proposed to remove its member. That waited in the log until the same voter resumed and voted for it, which left two of
four. A leader now changes no member unless a quorum of voters has just said that it works.

## 10. Five waits in a row

**Seen** in one of 100,000 simulated runs (seed 26661), where a read took 2.1 s. The two dead nodes were the reader's first two relays,
a holder, and the first two nodes through which a new manifest enters their placement group. Each cost 450 ms, found out by a different node. After
one silent proxy a node now goes to the manifest's holders.

Seed 74069 took 2.03 s without any proxy: the two dead relays were also two holders of one shard, and the third relay found each of them
silent anew. An order now tells which nodes were silent before it. Telling only the relay was not enough, as a new holder was
fetching from the same two. Such chains are shorter now, not bounded: each link is 450 ms, and five would break the 2 s.

## 11. A retiring node left with a copy that a write was counting on

**Seen** in simulated seed 7233, once the last fix had shifted its timing: a commit on two copies. A retiring node waited only for writes
that had begun before it was told to go. But a node whose map is a heartbeat old still gave it a later write's copy, the writer confirmed that, and
the node left before the swap. It now waits for every write of which it has a segment.

## 12. Refused before a timeout that was longer than the default (fixed in f415de5)

**Seen** once (seed 435), in the first episode to *raise* `unreachable_timeout`: with 20 s, a capture was refused after 18. Copies were made by a task
that did not inherit the statement's timeout. The same seed passes.

## 13. One scenario waited 4.4 s

**Seen** once in 36,086 scenarios with two nodes down at 93ed84e (seed 508, twelve nodes). One voter was paused and one lost power, in the midst of commits
over a slow network. Half a second later a scenario began that took 4.4 s, and was right. Its node logged nothing. It may have been one of bug 10's chains.
The seed passed at 60dd672, but a seed does not fix the timing. [A cause that fits](bugs/scenario_waits_for_the_catalogs_new_leader.md) was found later.

## What became of five exceptions

These of [the list](../promises/list.md) were written into the documents after a run had failed.

| | Removed | Left |
|---|---|---|
| E5 | Listings no longer wait. | The name itself, [with a proof](bugs/name_unreadable_after_power_cut.md). A second reader has checked it. It needs an old disk beside two absent voters, and so shows that two promises conflict. |
| E21 | [All of it](bugs/read_only_transaction_gets_40001.md). | |
| E25 | [The refusals, and the waits for timeouts](bugs/large_scenario_waits_for_two_paused_nodes.md). | The work of the lost nodes, [with a proof](bugs/long_scenario_redoes_a_lost_nodes_share.md). And a shuffle is still meant for a few dozen nodes. |
| E26 | [The stop when every disk fills once](bugs/voters_exit_when_every_disk_fills.md). | [Disks that are kept full](bugs/reads_stop_while_every_disk_stays_full.md), with a proof for leases that are renewed by writes to etcd. Renewal without entries has not been tried. |
| E28 | [The likely cause of seed 508's wait](bugs/scenario_waits_for_the_catalogs_new_leader.md). | [The election itself](bugs/scenario_waits_out_the_catalogs_elections.md), with a proof that it must be waited for and that no setting of etcd bounds it, but none for a catalog without a leader. A shorter timeout was measured, and does more harm. A client whose own node is lost must connect again, which no server can do for it. The check's bound stays relative to the run's longest wait, since it cannot know what a scenario would have taken without the fault. The simulation, whose clock no load affects, holds every read to 2 s in all. |

## Changes to tests, reviewed

A test that was changed after it failed has to be as strict as before. These were read by someone who had written
neither them nor the code under test.

| Change | Verdict |
|---|---|
| 056153a, asking etcd with the voter's certificate | Stricter: faults now reach the leader, and a learner no longer counts as a voter. |
| 85f86a8, the large table and harder forgetful voters | Only adds. |
| 32ae350, a refusal after the last fault counts against promise 1 | As strict: the same calls fail a run, under another heading. |
| df5a6c9, always an old disk for the forgetful voter | **Lost a case:** an *empty* disk with no spare nodes was never tried again. It is back, as `blank_voter_without_spares`. |
| 110ce44, the pair of disks is chosen after the blackout | Stricter on a planted bug, but **looser on a sound system**, where no file has just two copies: the pair was then any two, and no longer two holders of one shard. In several placement groups they would seldom share one. Ties now go to two holders. |
| ed521ab, the planted voter runs on five nodes | Justified: a larger cluster gives that bug no occasion. |
| 4c2652d and cb13dc4, episodes aimed at bugs 1 and 4 | Only add, but **neither was in the deck**, so no ordinary run played them. Now both are. |
| The simulation subtracts a reader's holding time only if it held (within 1a49785) | Stricter: less is taken off the wait. |
| 71244ae, the simulation's last reads wait for retiring nodes to leave | Justified: a node that has left owes no answer. It adds that they must leave within 120 s, and the load still reads from them until they do. |
| f282521, the fuzzer takes `varchar` for `text` | Justified: the promise covers names and values. All other types are still compared. |
| f282521, the fuzzer ignores names when it compares with stand-ins | **Looser than the promise:** where PostgreSQL failed and we answered, no name was compared at all. Restored. The 8 such scenarios of `--seed 100000 --cases 5100` pass. |
| c08fdae, `AnotherOfSeveralErrors` | As strict: the same outcomes pass, and are counted apart. |
| fe4ed79, tests reserve their ports | No assertion, limit or wait changed. |
| d35cba9, the test of damage skips a file that has been collected | As strict, and now asserts that something was damaged. |
| 60bca99, the test of writes gives up after 600 s | As strict: it fails where it hung. |
| 9ce3cda, the load test's faults are timed from when the analysts begin | As strict: the same assertions, and the faults can no longer come before the load. |
| cd6324d, that test freezes one node before it kills the other | As strict: the same faults and assertions, and both now meet the load. |
| 8d542bf, the check on five nodes with two gone (see below) | Stricter, and right by the interface. |
| 994cb7c, the planted voter also removes the margin of a fourth voter | **Proved less:** with two bugs planted, nothing shows that the check would catch the one. It is one bug again, and `two_of_four_forget` catches it with the margin in place, on seven nodes. |
| The planted shard counted twice, fitted to the gather's moved code | The same bug, in the same branch. |

A review of version 0.2 found tests that had given way. A second reader, who wrote neither them nor the code under test, read these.

| Change | Verdict |
|---|---|
| dc05f6a, a disk that is filled once keeps the room of its ballast | **Looser,** and it hid `two_short_disks_keep_the_catalog_down`. Undone. Its one new demand, that the ballast returns, is now made after the episode. |
| ae82155, only the first join on the hour is checked | **Looser,** though it added that there is such a join. Now there must be one, and all are checked. |
| f50c4f8, `Semi join hash(` in place of `own hashes` | The first wording had failed for a fault of the test: it searched the `Display` of an answer, which ends after 20 rows. So did the test beside it, whose "no `Shuffle` in the plan" **saw only the plan's beginning.** Both now read the whole plan, and both wordings are demanded. |
| 2c564c3, the fuzzer's errors | Stricter: the same code where the same class had sufficed, and only of the first statement that fails. |
| 2c564c3, the fuzzer's trailing zeros | Stricter: any difference had passed. Now PostgreSQL's own digits must change in that column. |
| 2c564c3, other rows are also excused by another order of the tables' rows | Wider, and right. The whole answer must be one that PostgreSQL gives for the same bags of rows, and no order is promised of a table. Without it, `min` of 1.0 and 1.00 cast to text would be a difference. It is counted apart. Kept. |
| `GRACE_S`, by which a write in doubt could vanish for 30 s after it was seen | No document allowed it. Gone. |
| `worker_panic` arms `gather::task` with `return`, no longer with `panic` | As strict: a panic there now ends only its statement, and `return` aborts the process as the panic did. |
| The judge takes `58030` from a node whose disk has failed | It came with that fault, and holds only on that node and in that phase. No record of an older episode is judged otherwise. Only its author has read it. |

## Mistakes of the check

- On five nodes, with two gone for good, it waited for `under_replicated` to be 0 (seed 125). But three nodes cannot run five voters,
  and the view was right to say 2. Now it demands exactly that, with no copy missing.
- A client's thread that crashed took its share of the load with it, and the run could still pass. Now the run fails.
- It asked etcd for its leader with a certificate that etcd does not admit, found no voters, and blamed
  the cluster in five runs. Until 056153a no fault was really aimed at the leader.
- The planted commit on two copies was at first noticed only because `whatif.health` never returned to 0,
  which is the system's own word. The two disks to destroy had been drawn before the blackout. Now they
  are chosen after it, as the pair that holds the most files that no other disk has, and a read fails.

## Every disk full

An outside review kept every disk full for a minute: the catalog stopped, `DROP` could not make room, and room did not help until each node was
restarted. A voter whose etcd exits three times without finding a leader takes its log for damaged, and a full disk does that to all five.

| Option | |
|---|---|
| A reserve that segments may not touch | Built. It costs one `statvfs` for each MiB written, and is enough when we are the ones who fill the disk. |
| A ballast file on every node | 192 MiB for each of 200 nodes on one test machine. Built only for disks with under 8 GiB free. |
| Look for `ENOSPC` in etcd's messages | They go to the same full disk. |
| Count no exit while the disk is full, and doubt the verdict after a minute without a leader | Built. The second is what a restart did, so it is as safe. |

## Leaving and limping

A write waits for every node that holds a lease, so a clean restart stalled writes for a lease, and a node that hardly ran slowed them all. Both
now *waive* the lease in their heartbeats, and the controller marks them down (`cluster/src/control/fitness.rs`). The node could change the map
itself, and save a second, but a thousand nodes that stop together would each send it whole. A waiver is a compare-and-swap on the node's last
heartbeat: transactions may arrive late, and a late waiver would mark down a node that has a lease again.

Single inserts through another node, in seconds, on a machine with a load of 60 to 150 and in builds with little optimisation. Three nodes were stopped and
started in turn, and a fourth then ran for 15 ms in every 500.

| | Longest while a node stops | Longest while it starts | Median and longest, once it has limped for 12 s |
|---|---|---|---|
| Five nodes, before | 8.1, 12.8, 8.0 | 4.2, 1.5, 1.8 | 0.96, 2.03 |
| Five nodes, with the waiver | 0.8, 0.3, 0.4 | 1.1, 1.0, 2.1 | 0.11, 0.25 |
| Seven nodes, with the waiver | 8.8, 7.2, 7.3 | 0.3, 0.4, 0.2 | 0.46, 1.02 |
| Seven nodes, and its voter replaced at once | 1.8, 1.3, 1.5 | 0.2, 0.1, 0.1 | 0.06, 0.19 |

We had guessed that the lease was all. But a write also waits until the catalog has as many voters as it could have, and the leader gave a silent one five
seconds. What remains, of one or two seconds, is a learner catching up, and only when the node was a voter. In the last run one insert took 6.1 s while the limping node was being put aside.

The first version of that ranked a voter that had left with one that had stopped. On five nodes the former has no successor, so it stood in the way of the
latter for ever, and `five_nodes_with_two_lost_only_answer_until_one_returns_or_is_retired` failed.

## Replaced voters resumed an old catalog

**Found** by the promise check: seed 1 on seven nodes, `forgetful_voter` with the longer absence. An acknowledged load was lost.

**Cause.** Two voters lost power and were replaced by two nodes that were no seeds. After the commit, two more voters were killed and the fifth came
back on an old disk, together with the two that had been replaced. Those three were a quorum of the *old* membership. They asked the seeds and each other,
heard of nothing newer, and resumed after twenty seconds. The two new voters were alive and asked them for reports all the while, but a question did not carry what the asker knew.

**Fix.** It does now, and a stopped voter takes a newer membership from whoever asks it. At first a node was told only if
somebody had a reason to ask it, and voters that have a leader ask only each other. So three former voters still resumed *beside* their three
successors, as a test on eight nodes showed. Now every running voter calls on the seeds and on the nodes that are down, every two seconds. Having only the leader call
would have missed the case where the successors have no quorum, or where the leader alone is cut off from those that return.

What remains is three that hear from no later voter at all. They cannot tell themselves from three current voters whose two fellows are lost.

## What the check found in version 0.2

The check gained transactions, refreshes, reruns, loads from files, hostile statements, rot, full disks and limping. None gave a wrong answer or lost a write.

| Seen | Where | Mended in |
|---|---|---|
| After all nodes restarted in the midst of a load, scenarios that named its table got `WI002` at once, and not after the timeout. | Seed 800, five nodes, before 691e46e | 3c6c529 |
| With every disk full, captures got `WI003` and a hint to narrow a class, where `53100` is promised. | Seed 801, seven nodes, 691e46e | 57ec2f9 |
| With every disk full, reruns and subqueries that shuffled were refused, on tables of 300 rows. | The same | 5746c6e |
| With every disk filled at once, three voters exited, the catalog stopped for 20 s, and 14 reads got `WI002`. | Seed 801 unchanged, d818ea3 | **Open** |

For the third we first narrowed the documents and the judge, by calling reruns queries. A reviewer refused that, since the test was not wrong, and the system was mended.

**The open one.** etcd meets a full disk before its node, which looks a few times a second, gives up the ballast. The lab had a flaw too: it
went on filling while it could, and so may have taken the ballast's room on one of the three nodes. But the other two voters exited with that room untouched, so the flaw does not
explain the failure away. The lab now takes what was free when it began, and 1 MiB more. With that, and with a draft that left out the 1 MiB, eight runs
(seeds 821 to 824, twice) filled every disk 24 times, and refused no read. In the draft's 16 fillings voters still exited in 15, and three or more in 10; the catalog was back before any read timed out.
Those passes do not clear seed 801, which was not run again.

**Mistakes of the check.** To judge a why-not answer it tried every subset of the loads that raced with a capture, and 17 of them hung it. Now it tries only
sets that could have been a version. It also looked for a statement in `pg_stat_activity` by a leading comment, which that view drops, though PostgreSQL's keeps it.

## A crash on the way out

A test failed because `whatif cluster up` printed its success and then died. The kernel's log showed a segmentation fault in glibc's
`pthread_detach`: shutting Tokio down in the background detaches its threads just as they exit and free their stacks. Running
`whatif cluster down` 4,000 times crashed twice. Nothing waited for that shutdown, so the runtime is now left to end with the process,
and 12,000 runs did not crash.

The judge takes `58030` from the victim of `failed_disk`, and only while that episode's phase lasts. A second reader has read that, and the other
lines that 0.2.1 removes from the judge and the lab, and found nothing looser for any episode that was there before.

## A second reading of `a_scenario_is_refused_while_all_copies_of_a_shard_are_away`

The test was wrong in two ways, and its replacement is as strict. It asked anew for each node whether that votes, so a voter that was late
to answer once was killed with the rest, and `WI002` could have come for want of the catalog. Now exactly five voters stay, and one of them is asked, so only the shards can be
the reason. And it asked for the answer as soon as the first restarted node listened, though a refusal is right until some copy of each shard is back.
Now it waits until all listen, and no longer: not for health, nor for a second try. The cluster, the code, the answer and the timeout are as they were.
That a scenario waits for copies which return within its timeout was tested here only by chance, and now is not.

Its one failure has not been seen again, also with the whole cluster on one busy core. Placement is not the cause: on twelve nodes it is always the same, and whichever five
stay, at least three shards have all their holders among the other seven.

## A second reading of the room ahead, the new leader's search and the cut-off node

| Change to a test | Verdict |
|---|---|
| Two assertions in `etcd/election.rs` | Stricter: the same member and term, and now also whether it has taken over. Their bounds on time and calls are as they were. |
| `call_with_seed` in `voters/strangers.rs` | As strict: it makes the very question that the test spelt out, for the same three seeds. |
| `voters_all_outgrow_a_log_file_at_once.py`, moved to `bugs/timed` | Stricter: one voter that exits fails it, where it took two, and it goes on past a second file. Its nodes are paused, so no voter is started again between the two counts. `make test` does not run it, and holds only the fix's two parts. |

**The room ahead cannot change a log.** The node never writes, truncates or renames there: it makes empty `.tmp` files and allocates blocks beyond a file's length. etcd takes over
such a file, and all are deleted before it starts. To try it, three voters on ext4 went through seven files while a script made the same calls every few milliseconds. All three lost power ten times,
as a file grew past its end, at the change of files, or just after. etcd repaired torn tails, all three returned each time on their own logs, and none of 97 acknowledged inserts was lost.
If the calls meet the change of files, the old one keeps 4 MiB until etcd deletes it. No other kind of file system was tried under power cuts.

**Cuts that spare the catalog** were drawn in the simulation, under load, on 4 to 26 nodes (seeds 43000 to 43191): in halves, in one direction, around single nodes and on random links. None of the 49 that
lasted 30 s made a node ailing. The longer ones did after 40 s or more, no node became well again while nothing else changed, and every history held. But a node forgets that it is cut off when it restarts, or is without the catalog for
20 s. It is then given shards again, and loses them after 35 to 40 s.

**An old leader whose first answer fails** ends the search for a new one, as [its page](bugs/new_leader_is_taken_for_the_old_one.md) admits. That costs only time, since the voters are still asked in turn.

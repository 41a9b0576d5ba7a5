# Files are kept for a silent voter

**The problem.** An operator can recover the catalog from any voter's log, and later keep that side. The other side sees only voters that seem dead, and
[deleted files which the kept side names](bugs/giving_a_side_up_loses_files_that_it_had_replaced.md).

| Option | Why, or why not |
|---|---|
| `--give-up` first lists what it would leave unreadable | The rows are gone by then, so alone it would leave no choice of sides. It was added later, [for what is not kept](#a-log-that-ends-elsewhere). |
| Keep everything while a voter is down | It has no bound, and every node caches a record of each replaced version. Not built. |
| Keep files only while three or more nodes are away | One voter's log is enough for a recovery, and the smaller side lacks the most files. Not built. |
| Keep what had a name when the voter fell silent | Chosen. It is at most what the cluster stored then. |

The recovered side already did the same for the nodes that it had not heard from, so both now make a `Parting` (`cluster/src/control/parting.rs`). The controller holds those manifests as a reader would.
That gives their files three copies again, so that no disk has a file which is neither repaired nor collected.

A voter counts by its seat, since one that has just restarted does not vote yet.

A held manifest of which no node has a copy stops all collection, as a named one does, until the voter is retired. That takes three losses.

No parting is stored. A new controller finds the voter silent anew, and so also keeps what has been named since.

**Nothing overrides it.** At first a purge let go of what was kept, but for other tables' versions, and nothing was kept on short disks. We held that a purge must erase, and a drop make room, beside any dead voter.
[That lost data](bugs/given_up_side_frees_files_to_erase_or_make_room.md), and took a transaction that listed the spared versions anew (4a2a38dc). But the operator has one command that settles it, `cluster retire`. So now the purge gives `WI004`, and the disk stays full.

## Where a voter's log ends

At first both ends came from the node's heartbeat. But an etcd can [lag behind its node](bugs/lagging_voters_log_names_deleted_files.md), or [outlive it](bugs/voter_outlives_its_hung_node_and_names_deleted_files.md).

| Option | Why, or why not |
|---|---|
| From 0, once the node is silent | Not built. It keeps what a purge has called gone, and is too late for what was deleted while the voter lagged. |
| Up to the loss of its seat | Not built. Without a spare node a dead voter keeps its seat, so it has no bound. |
| From the last revision that its etcd has shown, until it has shown no progress for a lease | Chosen. |

An etcd shows a revision by answering a linearizable read that began after it. Its node asks after each heartbeat, and says the result in the next, which tells of that same view. So a healthy cluster collects as soon as before.
The controller asks only those whose heartbeats are late, and through the other voters too. A purge waits up to 5 s for each node's own voter.

## A log that ends elsewhere

[Two logs end outside those bounds](bugs/voters_log_that_nobody_can_ask_names_deleted_files.md): one that its full disk has stopped, and one that grows unseen. But the side that deleted the files has the table's later version, or was told to drop it. So nothing is lost until that side is given up.

| Option | Why, or why not |
|---|---|
| Keep files for those too | Not built. It would keep full the very disk that has stopped the first, and for the second keep everything beside a dead voter. |
| Refuse to recover from such a log | Not built. It may be the last one. |
| The deleting side records which revisions are still whole | Not built. Its catalog has stopped by the time that this is asked, and it would cover only the causes that we know. |
| Look for the files by a node's view | Not built. A node that has restarted since the sides met has none, and one that hung has an old one. |
| Look for the files by the log itself | Chosen. The voter with the best log starts alone, as in any recovery, and is read before the epoch is raised. A refusal leaves it as an interrupted recovery does. |

A table may be lost on both sides, or not be wanted. So there is `--even-if-unreadable`.

## When a purge is done

| It gives `WI004` | Why, or why not |
|---|---|
| If something that is kept may have the rows | Not built. A dropped table may be a copy, and a new controller keeps more than the last, so the verdict could turn false afterwards. |
| While a voter is silent | Not built. A dead node without a vote has the rows too, and may be retired a minute later. Nor can a user tell which nodes vote. |
| Unless every member has said in a heartbeat that it has seen the purge | Chosen. It also covers a voter that dies just after the commit, which the map has as up for seven more seconds. |

## The recovered side

A log that lagged lacks some acknowledged changes. Their files were garbage to the recovered catalog, though the other side names them and may be the one that is kept. No manifest of the recovered catalog lists them, so the controller cannot hold them.
Nor does a file's number tell, since the recovered catalog gives the same numbers out again. So each node keeps what that catalog did not account for when its process first saw it, until the controller notes that every member is back or retired.
To collect nothing meanwhile would be simpler, and has no bound.

The first draft did so after every recovery. The promise check refuted that (seed 940024): beside two dead members, a recovery that had lost nothing left 74 files of garbage with fewer than three copies, neither repaired nor collected. Such a recovery now says so in the catalog, and nothing is kept for it.

## Writes that a recovery finds open

A log with every acknowledged change can still [lack a swap that the others go on to enact](bugs/recovered_minority_deletes_a_commit_in_flight.md). Refusing does not help here: it is the majority that would lack files, and it has acknowledged changes.

| Option | Why, or why not |
|---|---|
| No recovery is lossless while a voter is lost | Not built. It is the first draft again. Each node would decide alone what it keeps, so a new copy on another would be garbage there. |
| Such writes stay `Running` | Not built. They would be listed as pending for days, and a coordinator on this side ends its own. |
| The catalog lists their numbers, and they count as open | Chosen. Repair already keeps an open write's files in three copies, and all nodes agree on which they are. |

No swap is sent before four logs have its write's record, so two logs of five have every write that matters. One that is listed as interrupted counts too, since the failure may be in this log alone.
A swap may also take up a version that has been replaced, so the controller holds those that were still there.

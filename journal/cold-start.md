# When voters may resume by themselves

**The problem.** After a power cut, three of five voters resumed once the other two had been silent for 20 s. If two of the three were on
old images and the third had been down, they [answered without an acknowledged load](bugs/two_old_images_answer_the_old_way.md). Two guesses
stood in the way of that, a folder's time of birth and a log's distance from the best. An image of a device defeats both.

## The argument

A write is acknowledged once four voters have it. A change of voters is an entry of the log, so it needs a quorum of the voters before it.

A node is **blind** if it may have taken part in something and cannot show it. Silent and wiped nodes are blind, however many. So are any
two of the nodes that have restarted, since each may be on an old image. A node whose process has been in step with a running catalog is not.
Let M be the newest membership that any node present knows. The best voter's log must reach M's index, and so has all that was decided before M.

1. *The blind voters of M are fewer than a quorum, and no log has a later change of members.* Every entry that M decided is then in the
   log of a voter that is present and not blind. None of those changes the members, so M is the last membership, and the best log has everything.
2. *Otherwise* the blind may have changed the voters, again and again, and any node may have voted. But a write still needed four nodes.
   If fewer than four of **all** nodes are blind, one that had the write is present. Either it still has its log, or it has given that up
   for a later membership, which is then M or before M. So a node whose own log the best voter's does
   not reach, such as a learner, counts as blind.

Only a bare quorum is started, the best log among them, so no election can pass that log by.

| Present after a cold start | Resumes unaided |
|---|---|
| All five voters, with their logs | Yes, whatever became of the other nodes |
| Four, and every other node on its own disk | Yes |
| Four, and another node is silent or wiped | No |
| Three | Only if no other node is missing, and at most one has restarted |

On three or four nodes the numbers are three voters for a write and one old image, since those survive one loss.

The map cannot be read before the catalog runs, so each folder keeps the list of nodes (`voter/roster`). Nobody is polled: while there is
no leader, all nodes call on the voters anyway. At the first start after an upgrade no folder has that list, and `--nodes` gives its length.

## What witnesses cannot prove

We expected that on seven nodes, three voters and two witnesses would do. They do not. Let C and both witnesses be down while A, B, D and E
acknowledge a write, and put A and B back. The five that are present have the same bytes as after a power cut at the instant of the images.
That holds for any number of witnesses, as long as four nodes may write while all others are down. A witness proves that it was given no
vote, and its mark can refute a log. Its silence about a write proves nothing.

## Options

| Option | A power cut may ruin | |
|---|---|---|
| Three voters, and guesses | two voters' disks | Wrong with two images. |
| Four of five voters | one, and any other nodes' | Wrong from six nodes up: two former voters and two images are four of the five that they know. |
| All five voters | none | Sound, but one dead machine would keep a cluster down. |
| **Count the blind** | one disk, or any that have no vote | Chosen. |
| From seven nodes up, a write waits for a fifth node to sync its mark | two disks | Not built. Every commit would pay a sync more, and seven nodes with three down would refuse writes that they take today. |

## The check

`etcd/histories.rs` runs the real `who_resumes` on every cold start after every history of one write and up to three changes of voters
(two, on seven nodes). Nodes drop out after any step, any are silent or wiped, any two go back to any step, lists of members may be a step
behind their logs, and no node has a mark. Of these cold starts 885,736 have no voter with the write, and none of them resumes.

The model refuted the first draft, which asked for M's index only in the second case. On six nodes, two old images and two laggards were
all the voters that two removals had left, and only the removed nodes had seen the write.

Writing it down showed another hole. After 40 s without a leader, a fourth voter was started beside the quorum, in case the list of members
was out of date. Now that voters wait for long, three old logs and the best could have started together, and the three have elected each
other unless a mark had been saved. The fourth now starts only if a quorum runs and a log does have a later change.

## What stays

The argument takes the cluster's nodes from those that are present. So it fails if an operator adds or retires nodes while two voters
are down, and later those two and two images from before that are *all* that starts. They are then four of five nodes, byte for byte as after
a power cut that ruined one disk. Only "all five voters" closes that. They stop when any node that knows better is heard. Empty the disk of a
node that was replaced while it was down.

`whatif cluster recover` cannot tell an old image either. It says that nothing is lost *unless* disks were put back from backups.

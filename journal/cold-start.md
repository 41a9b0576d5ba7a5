# When voters may resume by themselves

**The problem.** After a power cut, three of five voters resumed once the other two had been silent for 20 s. If two of the three were on
old images and the third had been down, they [answered without an acknowledged load](bugs/two_old_images_answer_the_old_way.md). Two guesses
stood in the way of that, a folder's time of birth and a log's distance from the best. An image of a device defeats both.

## The argument

Every entry of the log needs a quorum of the voters before it, be it a write or a change of voters.

A voter is **blind** if it may have taken part in something and cannot show it. Silent and wiped voters are blind, however many. So are any
two of those that have restarted, since each may be on an old image. One whose process has been in step with a running catalog is not.
Let M be the newest membership that any node present knows. The best voter's log must reach M's index, and so has all that was decided before M.

If the blind voters of M are fewer than a quorum, every entry that M decided is in the log of a voter that is present and not blind. If none of
those changes the members, M is the last membership, and the best log has everything. A power cut can leave a change in a log and in no list
of members yet. Then all voters must be there, and the learners too, since one may have been promoted.

Only a bare quorum is started, the best log among them, so no election can pass that log by. A voter without room cannot start, but it shows
that M is the last. A write has four voters, so one such log may be passed by, and not two.

Three voters that have all restarted can never pass: [see below](#small-clusters). Before the first map nothing has been written, so a voter on which all founders
have called, none of them knowing a cluster's id, [needs no other proof](bugs/interrupted_founding_waits_for_an_operator.md).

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
| Fewer than four blind among *all* nodes (9bccf0cd) | one disk | Wrong with two images, as below. |
| **Fewer than a quorum blind among the voters** | only disks that have no vote | Chosen. |
| The third, and no node is added while two are down until an operator has given those up | one disk | Not built. It would ask when an operator is there anyway. But adding a node would no longer make five with two down writable, and a disk that was given up must never start again. |
| From seven nodes up, a write waits for a fifth node to sync its mark | two disks | Not built. Every commit would pay a sync more, and seven nodes with three down would refuse writes that they take today. |

The third kept a list of all nodes in each folder, and called their roll. But that list comes from the images too. A tester broke it twice on real nodes:
with [two images from before three nodes became five](bugs/two_images_from_before_the_cluster_grew.md), and with
[two images beside two voters that were down while a node was added](bugs/old_images_beside_voters_that_were_replaced.md).
It also waited for an operator when the voters' lists differed, as just after a node had joined.

**The cost** is `whatif cluster recover`, about 20 s, wherever missing voters and up to two restarted ones are a quorum. That is a power cut or an upgrade
that one voter does not survive. It is also the restart of a third voter while two of five are down, or of a second while one of three is.
Version 0.2.3 went on by itself in all of those.

## The check

`voters/histories.rs` runs the real `who_resumes` on every cold start after every history of one write and up to three changes of voters
(two, on seven nodes), from three voters or five. Nodes drop out after any step, any are silent or wiped, any two go back to any step, lists of members may be a step
behind their logs, and no node has a mark. No cold start that lacks the write resumes.
In one run a bare quorum could write, and that held too, for 5,641,673 such starts. Lists that are two steps behind on every node are not covered.

The model refuted the first draft, which did not always ask for M's index. It missed the tester's two cases, since it told the rule of every node.

Writing it down showed another hole. After 40 s without a leader, a fourth voter was started beside the quorum, in case the list of members
was out of date. Now that voters wait for long, three old logs and the best could have started together, and the three have elected each
other unless a mark had been saved. The fourth now starts only if a quorum runs and a log does have a later change.
Or else the best log has [a removal that etcd does not know to be committed](bugs/power_cut_after_a_voters_removal_stops_the_catalog.md), and a second log reaches it.

## Small clusters

Until 0.5, three voters or fewer were believed if all were there. But images from before the cluster grew have the same bytes as after an ordinary restart, and [started an old catalog](bugs/three_old_images_start_an_old_catalog.md).
So were four, while a removal was in a log and in no list. Only an operator's word closes that. The question was what the word should do.

| Option | Why, or why not |
|---|---|
| Let the voters resume as they are | Quick, and keeps three logs. But the word is now routine, and will one day be given on images. The two histories then share an epoch, and the one with the later mark wins unasked. Not built. |
| Recover as after a loss | Chosen. It is the one mechanism, and raises the epoch, so a node that knows better stops both sides until the operator chooses. |

With every log there, nothing can be forgotten, so the recovery does not wait its 20 s. The other voters' logs are then known to be within the chosen one, and only the latest is set aside. Otherwise each cold start would leave two more for ever.

`cluster up` may give the word only if it knows every node that the cluster has had. Its description does not tell: a node can be added by hand, and the images be older than that. So nodes sign a roll in its credentials, which lie outside their folders.
It also does not raise the epoch that the nodes hold the catalog to. So a node that has seen more still refuses, where an operator would have been told that changes are lost.

A rolling restart had relied on the exception. A node served before its voter had returned, so the next restart made two of three blind. Now, among fewer than five voters, a node serves only once its voter is back.

### Four voters

We took "four nodes or fewer" for "three voters or fewer". But five nodes that retire one keep four voters, and two images among four are no quorum, so [those resumed](bugs/four_nodes_left_of_five_start_an_old_catalog.md) with all four on images.
The model had missed it, because it too allowed only two images. Three voters were refused only since two happen to be a quorum of three.

| Option | Why, or why not |
|---|---|
| Remove the fourth voter | Not built. An image from before the removal still has four, as do those of a cluster that is growing, and of one that 0.6 has left so. |
| Count every restarted voter as blind, among fewer than five | Sound, and would let two of four restart together. Not chosen: a cluster of four nodes would then have two rules, by how it came to have them. |
| Among fewer than five, at most one may have restarted | Chosen. |

The model now starts from one to five voters, grows and shrinks between one and six, and allows any number of images whenever they show fewer than five. A write among four needs only three of them there, as it does on four nodes.

It costs a recovery also where a large cluster stops just while it has four voters, between the removal of a wiped one and the promotion of its learner.

## What stays

Three or more old images among five voters that are all there, if the others have been down since and no later node is heard. That has the same bytes as a power cut, and is more than the two faults that are promised.

`whatif cluster recover` cannot tell an old image either. It says that nothing is lost *unless* disks were put back from backups.

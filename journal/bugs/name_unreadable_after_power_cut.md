# After a power cut that two of five machines do not survive, a name that was being committed cannot be read

State: inherent
Class: faults
Found by: the readers of version 0.2

**How it showed.** Each such name got `WI002` until a fourth node was there, and so did every listing.

**Cause.** Three voters have the proposal. Either it was never enacted, or it was enacted and shown by the two that are
away and a third whose disk has come back old. The three disks are the same in both cases.

**Fix.** In part: `pg_catalog` and `whatif.tables` do not wait, and `whatif.pending` shows the name. The name itself and
`whatif.captures`, whose rows tell what is committed, are still refused. No protocol can answer them and keep the
promise that what was shown outlives two absent voters and one old disk.

The proof. Take five nodes, and suppose a protocol in which any three that come back from a power cut on their own disks
answer for the name, whatever they write first. Let a commit run without faults, and put its writes to disks in the
order in which they became durable. Before the first, every three answer the old way. After the last, every three answer
the new way. So there is a first write *w*, to the disk of some node *d*, after which some three can answer the new way.
They include *d*, or they could have before *w*. Call the other two of them *a* and *b*, and the rest *x* and *y*.

Cut the power just after *w*, start *d*, *a* and *b*, and let a reader see the new value. Cut it again. Now *a* and *b*
stay away, and *d* comes back with an image of its disk from just before *w*. The disks of *d*, *x* and *y* are then,
byte for byte, what a power cut just before *w* would have left. So those three answer, and by the choice of *w* the old
way: a value that was shown is gone. Clocks do not help, since that earlier power cut may have lasted as long.

So at some moment of each commit, one must refuse, or give that promise up, or have something that an old image does not
take back, such as a sixth node or a counter in hardware. We refuse. The proof does not say how long that moment is.
Ours lasts from the proposal to its enactment.

**Test.** `bugs/long/faults/name_unreadable_after_power_cut.py` still shows. The listings:
`simulation::forgetting::a_snapshot_that_was_taken_in_doubt_can_be_read_once_that_is_settled`.

**Cost.** None.

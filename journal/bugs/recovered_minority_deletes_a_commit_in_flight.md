# A recovered minority deletes the files of a commit that the majority goes on to make

State: open
Class: lost
Found by: a tester (a model)

**How it showed.** A cut took the Raft links just before the others. In between, a `COMMIT` was proposed in three logs. The minority was recovered, took the write for interrupted, and deleted its files. The majority enacted it, and was kept.
The table could not be read, with its older rows. It takes `cluster recover` beside a majority that still runs, so make sure that the others are off.

**Cause.** Two logs of five have all that was acknowledged, so the recovery counts as lossless (`lossless_with` in `cluster/src/etcd/recover.rs`), and [nothing is kept for the other side](../files-for-a-silent-voter.md#the-recovered-side). But the three others may have a proposal that they have yet to enact.

**Fix.** None was built. To count no recovery as lossless while a voter is lost is close to the first draft, which the promise check refuted (seed 940024): it left garbage that was neither repaired nor collected.
To do so only if a quorum is lost would leave the same hole for two voters that are recovered in their turn. The rule should keep the files of the writes that were open at the recovery, with their copies, until all are back or retired.

**Test.** `bugs/open/lost/recovered_minority_deletes_a_commit_in_flight.py`.

**Cost.** None.

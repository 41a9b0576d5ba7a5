# Just after a voter was replaced, one old disk and two stopped voters let a node answer without an acknowledged write, for a few seconds

State: mended
Class: wrong
Found by: the promise check

**How it showed.** Seed 508 of the promise check, on 12 nodes at cffb35e, in `forgetful_voter`. One transaction, on the node of the replaced voter, read a table as it
was two commits earlier. The cluster then became whole, and nothing was lost.

**Cause.** Two voters were away, and one of them had been replaced. The other, and a voter on an old disk, resumed, because the running successor had all
that was acknowledged. But their logs did not know the successor, and with the replaced voter they were a quorum of the former members.
When a further voter resumed, the old catalog answered for a second. The nodes that had seen more refused it. The replaced voter's node had not,
took a lease from it, refused it 60 ms later, and went on answering from that lease for another 2.5 s.

**Fix.** A refusal ends the lease, and a removed voter stops as soon as any node tells it of the later members
(`bugs/mended/clusters/removed_voter_goes_on_voting.py`). That left a race between this word and the old quorum's election. So each voter now
remembers the voters that its log has, its *electorate*. A log that lacks the latest mark neither resumes nor returns beside a leader if such logs
and former voters would then be a quorum of one (`voters/resume.rs`). Former voters count whether they run or not, so nothing rests on timing.

To bar every log from before the last change of members would be simpler, but two losses just after a change could then stop the catalog.

**Test.** `logs_that_lag_do_not_resume_as_a_quorum_of_former_voters`, and `a_log_that_lags_does_not_return_if_former_voters_could_elect_with_it`.

**Cost.** In that case the catalog waits for one more voter with a good log. A voter that has missed the replacement of two others learns anew.
A log that last ran under an earlier version has no electorate, and is not held back.

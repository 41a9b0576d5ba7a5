# Just after a voter was replaced, one old disk and two stopped voters let a node answer without an acknowledged write, for a few seconds

State: open
Class: wrong

**How it showed.** Seed 508 of the promise check, on 12 nodes at cffb35e, in `forgetful_voter`. One transaction, on the node of the replaced voter, read a table as it
was two commits earlier. The cluster then became whole, and nothing was lost.

**Cause.** Two voters were away, and one of them had been replaced. The other, and a voter on an old disk, resumed, because the running successor had all
that was acknowledged. But their logs did not know the successor, and with the replaced voter they were a quorum of the former members.
When a further voter resumed, the old catalog answered for a second. The nodes that had seen more refused it. The replaced voter's node had not,
took a lease from it, refused it 60 ms later, and went on answering from that lease for another 2.5 s.

**Fix.** In part: a refusal now ends the lease. The old quorum can still answer until a node that knows better is heard.
And a removed voter now stops as soon as any node tells it of the later members, where it used to wait for a leader
(`bugs/mended/removed_voter_goes_on_voting.py`). With that the script did not show in three runs. But it is still a race, between that word and
the old quorum's election.
Untried: no log that ends before the last change of members resumes.

**Test.** `bugs/open/wrong/former_quorum_answers_the_old_way.py`, which is expected to fail. It wins the race by also cutting the successor off for 6 s, and showed in two of three runs.

**Cost.** None.

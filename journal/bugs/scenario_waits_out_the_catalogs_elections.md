# A scenario on a capture that is being changed waits over 2 s if the catalog needs two elections

State: inherent
Class: faults
Found by: not recorded

**How it showed.** On seven nodes the catalog's leader is paused in the midst of a commit, and its successor as soon as it leads. Scenarios on that
capture waited 2.5 and 2.8 s. A split vote would do the same with one leader lost.

**Cause.** A node that has been warned of a change must ask the catalog whether it is enacted, and an election begins only after 1 to 2 s of silence.

**Fix.** None. The wait for a leader cannot be skipped. The two lost nodes may have enacted the change and shown it, and then the old value is wrong.
Or one of them may be alive and unwarned behind a cut, and then the new value is wrong. The reader sees the same in both cases. Only the voters' logs tell which, and only a
leader can say what in them counts. Nor has the number of split votes a bound, since the voters draw their timeouts at random.

Nor would it help to read the logs of the three voters that answer. Let one of them have the entry. If both silent voters have it too, it is committed, and may have been shown.
If one of those lacks it and is alive behind a cut, it can be elected by the other two and write over it. So somebody must decide, which in Raft takes an election.

Hence no setting of etcd keeps the promise: each split vote costs another timeout, and their number has no bound. So the wait passes 2 s with some chance at any
timeout. A catalog without a leader, in which any reader can finish a commit with a majority, might wait for none. That is another system than etcd, and has not been tried.

So no proof says that the wait must be so long in every design, or so often in this one. With two voters lost, the one election that follows took 0.9 to 1.7 s in 33 trials, and etcd may draw up to 1.9 s, which
leaves the reader next to nothing. Two ways to shorten it were tried, and neither is adopted.

*Tried: a shorter timeout,* `--election-timeout=400 --heartbeat-interval=50`. Two elections fit into 2 s only at about that. The script's waits were then 0.8 to 1.2 s in 13 trials.
But it unseats a leader that is merely slow. Five nodes took single inserts for 40 to 45 s, at load averages of 20 to 200 on 32 cores. Each figure is one run.

| | Elections at 1,000 ms | At 400 ms | Longest insert at 1,000 ms | At 400 ms |
|---|---|---|---|---|
| Nothing else wrong | 0, 0, 0, 0 | 0, 0, 0, 0 | 0.2 to 1.3 s | 0.1 to 0.3 s |
| One `fdatasync` in 30 takes 0.7 s, on every voter | 0, 0 | 23, 26 | 4.0, 4.1 s | 7.2, 6.5 s |
| All on one core, beside 8 busy processes | 0 | 0 | 3.8 s | 7.0 s |
| The same beside 40 | 11 | 10 | all refused | all refused |

No insert failed but in the last row. A busy processor does not tell the two apart. A disk that hesitates does: the catalog then elects every two seconds with all nodes up, and each
election makes readers wait as in this bug. That is worse, and commoner, than two leaders lost during one commit. By reading, no safety rests on either timeout: every transaction goes through the
log, a lease is counted on its holder's clock, and marks go by terms.

*Tried: an election on the word of the nodes.* etcd has no call that starts one. But a script outside the nodes probed the leader's *node*, and after 0.5 s of silence posted Raft's `MsgTimeoutNow`
to the peer port of the voter with the longest log. Slow syncs then caused no election. Of 15 trials ten waited under 1.3 s, but two still waited over 2 s. It was not built into the nodes.
That message is etcd's private protocol, and skips the pre-vote which keeps a cut-off voter from unseating a sound leader. The script saw all voters at once, while the nodes would first have to agree.

**Test.** `bugs/long/faults/scenario_waits_out_the_catalogs_elections.py`.

**Cost.** None.

# After the recovery that a small cluster needs, its node without a vote refuses clients for 30 s, and then warns falsely that "its voter is not back"

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** `recover` has ended, three nodes vote and serve, and nothing is missing. The fourth, which was added later and is no seed, serves 20 to 28 s
after that.

**Cause.** it has heard of the membership while that had one or two voters, so `Known::is_awaited` (crates/cluster/src/voters) takes it for a voter to be. A
node with a map and no vote asks again only after 60 s, and `Voter::await_return` (etcd/voter.rs) does not call `recheck_membership`, as `relieved` does. It
showed in seven of eight cold starts, so two are tried. The control is the three voters, in the same run.

**Fix.** None yet.

**Test.** `bugs/long/faults/node_without_a_vote_serves_half_a_minute_after_a_recovery.py`, which is expected to fail.

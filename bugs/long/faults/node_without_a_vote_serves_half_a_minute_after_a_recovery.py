"""After the recovery that a small cluster needs, its node without a vote refuses clients for 30 s, and then warns falsely that "its voter is not back".

Promise: P161 (a recovery takes 10 to 20 s), and docs/operating.md: a node waits 30 s only for its own voter.
What happens: `recover` has ended, three nodes vote and serve, and nothing is missing. The fourth, which was added later and is no seed, serves 20 to 28 s after that.
Cause: it has heard of the membership while that had one or two voters, so `Known::is_awaited` (crates/cluster/src/voters) takes it for a voter to be.
A node with a map and no vote asks again only after 60 s, and `Voter::await_return` (etcd/voter.rs) does not call `recheck_membership`, as `relieved` does.

It showed in seven of eight cold starts, so two are tried. The control is the three voters, in the same run.
"""

import lab

with lab.Cluster(n=3, flags=["--memory-mib", "512"]) as cluster:
    cluster.start(3)
    assert cluster.wait(3) and cluster.whole() is not None
    for _ in range(2):
        cluster.kill(0, 1, 2, 3), cluster.cold_start(0, 1, 2, 3)
        voters = [i for i in range(4) if cluster.votes(i)]
        (_, control), (_, late) = lab.timed(cluster.wait, *voters), lab.timed(cluster.wait, 0, 1, 2, 3)
        has_warned = any("though its voter is not back" in cluster.log(i, 10) for i in range(4))
        print(
            f"the voters {voters} serve after {control} s, and the fourth node {late} s later; it has warned: {has_warned}"
        )
        assert control < 10, "the control fails"
        if has_warned and late > 5:
            break
lab.verdict(has_warned and late > 5, "a node without a vote waits 30 s for its voter")

"""With two placement groups, a query that shuffles is refused once three disks are full, though no group has more than two of them.

Promise 59: "A shuffle or load rides out two silent or full nodes in each placement group." docs/limits.md: a round is tried again "without a node
that is silent or whose disk is full … Two nodes of each placement group can be left out."
What happens: 26 nodes stand in two groups. With two full disks in one group (the control), a join off the key succeeds. Once one
disk of the other group is full too, it gets 53100 (an INSERT … SELECT falls back, and succeeds), though 23 disks are nearly empty and every shard has a holder with room.
Cause: `Roll::note` (dataflow/src/exchange/roll.rs) keeps only the last LEFT_OUT_MAX full nodes of the whole cluster, and not of each group, so each attempt takes back one that it
knew to be full. `FULL_DISKS_MAX` (rounds.rs) also allows only four such failures, however many groups there are.
"""
from lab import Cluster, failed, fill_disk, mount_disk, must, run, verdict

ROWS, SPARE_DISKS = 1_200_000, [6, 7, 8, 23, 24, 25]
JOIN = "SELECT count(*), sum(a.id - b.id) FROM t a JOIN t b ON a.k = b.k"


def outcomes(when):
    found = [run(db, JOIN), run(db, "SET gather_limit_rows = 100000; " + JOIN), run(db, "RESET ALL; INSERT INTO u SELECT * FROM t WHERE id % 4 = 0")]
    print(when, *found, sep="\n  ")
    assert all(failed(it) or it == [(ROWS, 0)] for it in found[:2])
    return found


cluster = Cluster(n=26, flags=["--memory-mib", "512", "--shards", "52"])
for i in SPARE_DISKS: mount_disk(cluster.data(i))
with cluster:
    cluster.whole()
    db = cluster.connect()
    must(db, f"CREATE TABLE t (id bigint, k bigint) DISTRIBUTED BY (id); INSERT INTO t SELECT i, i * 7 FROM generate_series(1, {ROWS}) i")
    must(db, "CREATE TABLE u (id bigint, k bigint) DISTRIBUTED BY (k)")
    group = dict(must(db, "SELECT address, placement_group FROM whatif.nodes"))
    near, far = ([i for i in SPARE_DISKS if (group[cluster.peer(i)] == group[cluster.peer(6)]) == same] for same in (True, False))
    assert len(near) >= 2 and far, group
    for i in near[:2]: fill_disk(cluster.data(i))
    assert not any(map(failed, outcomes(f"nodes {near[:2]} of one group are full:")))
    fill_disk(cluster.data(far[0]))
    refused = [it for it in outcomes(f"node {far[0]} of the other group is full too:") if failed(it)]
verdict(refused, "a third full disk, in another placement group, has shuffles refused")

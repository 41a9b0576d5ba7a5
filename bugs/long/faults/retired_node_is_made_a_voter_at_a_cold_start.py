"""A node that was retired while it was dead boots with the others after a power cut. The recovery makes it a voter, and it never exits.

Promise: P95 (a retired disk never rejoins; such a node "says so and exits with success"), and P53.
What happens: `whatif.nodes` does not list it, and a member stays without a vote. `under_replicated` stays 1, and `recover` ends with "The catalog still
lacks voters. Stop no node". Under `whatif cluster up` the same has `up` wait for that node until it gives up.
Cause: until it has read the map, a leader gives votes to whoever calls (`candidates` in crates/cluster/src/voters/leader.rs), seeds first.
`seat` then has a member go if the map has it as retiring, but not if the map lacks it. So `Node::retired` waits for ever to be `relieved`.
Only a node that is done with its files within a second or two leaves before its promotion.

The control starts the same disk beside the running cluster.
"""

import os
import subprocess
import time
import lab

with lab.Cluster(n=4, flags=["--memory-mib", "512"]) as cluster:
    sql, via = cluster.connect(1), ["--via", cluster.peer(1), "--credentials", f"{cluster.dir}/credentials"]
    lab.must(sql, "CREATE TABLE t (id integer, day integer) PARTITION BY day")
    for first in range(0, 200, 50):
        lab.must(sql, f"INSERT INTO t SELECT i, {first} + i % 50 FROM generate_series(1, 20000) i")
    assert cluster.whole(1) is not None
    cluster.kill(0), cluster.back_up(0, ".dead")
    subprocess.run([lab.WHATIF, "cluster", "retire", cluster.peer(0), *via], check=True)
    while cluster.peer(0) in str(lab.must(sql, "SELECT address FROM whatif.nodes")):
        time.sleep(0.3)
    assert cluster.whole(1) is not None

    def stays():
        end = time.time() + 40
        while cluster.alive(0) and time.time() < end:
            time.sleep(0.3)
        print(f"the retired node runs: {cluster.alive(0)}, and votes: {cluster.votes(0)}")
        print(
            " ",
            cluster.sql(1, "SELECT address, voter FROM whatif.nodes"),
            cluster.sql(1, "SELECT under_replicated, missing_voters FROM whatif.health"),
        )
        return cluster.alive(0)

    cluster.start(0)
    assert not stays(), "the control fails"
    cluster.kill(1, 2, 3), cluster.wipe(0), os.rename(cluster.data(0) + ".dead", cluster.data(0))
    cluster.start(0, 1, 2, 3), subprocess.Popen([lab.WHATIF, "cluster", "recover", *via])
    assert cluster.wait(1, within=90)
    shows = stays()
lab.verdict(shows, "a retired node has a vote, and does not exit")

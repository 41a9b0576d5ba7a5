"""Three empty nodes that all run, without zones, no longer found a cluster if a seed is given by its host's name and its --peer by address.

Promise: docs/operating.md: "The cluster is founded when --nodes empty nodes have started". They wait only if they are fewer than three, a
seed is not among them, or all have one zone.
What happens: all three seeds run, the second and third spelt `localhost:PORT`. They wait until `cluster init` is sent. The released b1025e53
founds the cluster in 10 s, so this is new in 64b6e2ad. The control spells the seeds as their --peer is.
Cause (not confirmed): `is_plainly_new` (cluster/src/voters/course.rs) means to allow another name, through the seed's report, but does
not come to count such a seed as having called.
"""
import subprocess
import lab


def is_founded(host):
    cluster = lab.Cluster(n=3)
    seeds = [cluster.peer(0), *(cluster.peer(i).replace("127.0.0.1", host) for i in (1, 2))]
    for i in range(3):
        flags = ["--data", cluster.data(i), "--sql", f"127.0.0.1:{cluster.port + i}", "--peer", cluster.peer(i), "--seeds", ",".join(seeds),
                 "--credentials", f"{cluster.dir}/credentials", "--memory-mib", "400"]
        log = open(cluster.data(i) + ".log", "a")
        cluster.procs[i] = subprocess.Popen([lab.WHATIF, "node", *flags], stdout=log, stderr=log, start_new_session=True)
    cluster.wait(1, within=35)
    print(host, got := cluster.sql(0, "SELECT 1"))
    cluster.__exit__()
    return got == [(1,)]


assert is_founded("127.0.0.1"), "the control fails"
lab.verdict(not is_founded("localhost"), "founders that are all there wait for an order")

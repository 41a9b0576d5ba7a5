"""The backup of a node without a vote, last run by an older version, joins the original though no seed leads there.

Promise: what is committed survives. The original gives it shards and deletes its own copies.

Cause: such a folder has neither a record of its address nor a seat that tells it.
"""
from lab import *


def start(cluster, i, seeds, *flags):
    command = [WHATIF, "node", "--data", cluster.data(i), "--sql", f"127.0.0.1:{cluster.port + i}", "--peer", cluster.peer(i),
               "--seeds", seeds, "--credentials", f"{c.dir}/credentials", *flags]
    log = open(cluster.data(i) + ".log", "a")
    cluster.procs[i] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)


with Cluster("original", 6) as c:
    must(c.connect(), "CREATE TABLE t AS SELECT 1 AS a")
    while len(others := c.sql(0, "SELECT address FROM whatif.nodes WHERE NOT voter")) != 1: time.sleep(0.2)
    i = next(i for i in range(6) if others == [(c.peer(i),)])
    c.kill(i, sig=signal.SIGTERM)
    with suppress(FileNotFoundError): os.remove(c.data(i) + "/voter/home")  # as the folder of an older version
    drill = Cluster("drill", 6, c.port + 100)
    c.back_up(i, ".backup"), os.rename(c.data(i) + ".backup", drill.data(i))
    start(drill, i, drill.peer(i))
    # At its own address the folder runs, even if its seeds are gone.
    start(c, i, "127.0.0.1:9")
    assert c.wait(i), c.log(i)
    has_joined = drill.wait(i, within=5)
    if not has_joined:
        assert c.sql(i, "SELECT count(*) FROM whatif.nodes") == [(6,)]
        # So does one that has moved, with a living seed.
        c.kill(i), drill.kill(i), start(drill, i, c.peer((i + 1) % 6), "--moved-from", c.peer(i))
        assert drill.wait(i) and drill.sql(i, "TABLE t") == [(1,)]
    drill.__exit__()
verdict(has_joined, "the copy has joined the original")

"""Backups that are started at other addresses, with only each other as seeds, join the original and take its shards.

Promise: what is committed survives. The original deletes its own copies, so the rows go when the trial is thrown away.

Cause: a folder called the voters that it remembered, whatever its seeds.
"""
from lab import *

NODES = range(3)


def members(): return len(c.sql(0, "SELECT address FROM whatif.nodes"))


with Cluster("original", 3) as c:
    must(c.connect(), "CREATE TABLE t AS SELECT 1 AS a"), c.whole()
    drill = Cluster("drill", 3, c.port + 100)
    shutil.copytree(c.dir + "/credentials", drill.dir + "/credentials", dirs_exist_ok=True)
    c.kill(*NODES, sig=signal.SIGTERM)
    for i in NODES: c.back_up(i, ".backup"), os.rename(c.data(i) + ".backup", drill.data(i))
    # As the folder of an older version.
    with suppress(FileNotFoundError): os.remove(drill.data(2) + "/voter/home")
    c.cold_start(*NODES), c.wait(*NODES), c.whole()
    drill.start(*NODES)
    has_joined = any([drill.wait(i, within=4) for i in NODES])
    if not has_joined:
        assert members() == 3
        drill.kill(*NODES), c.kill(0)
        drill.flags += ["--moved-from", c.peer(0)]
        drill.start(0)
        assert not drill.wait(0, within=15), "a moved copy joins a cluster that none of its seeds is of"
        # It does join once a node of its cluster is its seed.
        drill.kill(0)
        drill.peer = lambda i, own=drill.peer: c.peer(i) if i == 1 else own(i)
        drill.start(0)
        assert drill.wait(0) and drill.sql(0, "TABLE t") == [(1,)]
    drill.__exit__()
verdict(has_joined, "the copies have joined the original")

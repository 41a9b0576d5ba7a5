"""Once the seeds have all been replaced, a new node with the same `--seeds` waits for ever.

Promise (docs/operating.md): "To add a node, start it with the same `--seeds`".

Cause: an empty node knows only its seeds, and the cluster does not know its address.
"""
from lab import *

with Cluster(n=3) as c:
    must(c.connect(), "CREATE TABLE t AS SELECT 1 AS a")
    for i in range(3):
        c.start(3 + i)
        assert c.wait(3 + i) and c.whole(3) is not None
        subprocess.run([WHATIF, "cluster", "retire", c.peer(i), "--via", c.peer(3), "--credentials", c.dir + "/credentials"], check=True)
        c.procs[i].wait(90), c.wipe(i), c.whole(3)
    c.start(6)
    has_joined = c.wait(6, within=20)
    if not has_joined:
        assert "add a living node to --seeds" in c.log(6, 1000), "nor does it say why"
        c.kill(6), c.start(6, extra=["--seeds", c.peer(3)])
        assert c.wait(6), "nor does the advice help"
verdict(not has_joined, "a new node with the cluster's --seeds does not join")

"""A node is added while two of five are down. Later just those two and two old images start, and lack a load.

Promise (docs/promises.md): "A node with an old or empty disk catches up before it votes or answers."

Cause: four of five voters resumed, since they have the same bytes as after a power cut that ruined one disk.
"""
import os
import signal

from lab import Cluster, failed, must, verdict

COUNT = "SELECT count(*) FROM payments"

with Cluster(n=5, flags=["--memory-mib", "512"]) as c:
    must(c.connect(), "CREATE TABLE payments AS SELECT 0 AS n")
    c.kill(0, 1, sig=signal.SIGSTOP), c.back_up(0, ".old"), c.back_up(1, ".old"), c.kill(0, 1, sig=signal.SIGCONT)
    c.kill(2, 3), c.start(5), c.wait(5)
    must(c.connect(), "SET unreachable_timeout = '60s'; INSERT INTO payments SELECT generate_series(1, 1000)")
    c.kill(0, 1, 4, 5), c.wipe(0, 1)
    for data in c.data(0), c.data(1):
        os.rename(data + ".old", data)
    c.start(0, 1, 2, 3), c.wait(0, within=45)
    if failed(meanwhile := c.sql(0, COUNT)):
        assert "whatif cluster recover --via" in c.log(0, 1000)
        c.start(4, 5)
        if not c.wait(*range(6), within=30):
            c.order("recover")
        assert c.wait(*range(6)) and c.whole() is not None and c.sql(0, COUNT) == [(1001,)]
verdict(not failed(meanwhile), f"the four give {meanwhile}")

"""Three nodes grow to five. After a power cut two start on images from before that, and answer without a load.

Promise (docs/promises.md): "A node with an old or empty disk catches up before it votes or answers."

Cause: by their own disks they were two of three nodes, of which only one was supposed to be on an image.
"""
import os
import signal
import time

from lab import Cluster, failed, must, verdict

COUNT = "SELECT count(*) FROM payments"

with Cluster(n=3, flags=["--memory-mib", "512"]) as c:
    must(c.connect(), "CREATE TABLE payments AS SELECT 0 AS n")
    c.kill(0, 1, sig=signal.SIGSTOP), c.back_up(0, ".old"), c.back_up(1, ".old"), c.kill(0, 1, sig=signal.SIGCONT)
    c.start(3, 4)
    while c.sql(0, "SELECT count(*) FROM whatif.nodes WHERE voter") != [(5,)]:
        time.sleep(0.5)
    must(c.connect(), "INSERT INTO payments SELECT generate_series(1, 1000)")
    c.kill(*range(5)), c.wipe(0, 1)
    for data in c.data(0), c.data(1):
        os.rename(data + ".old", data)
    c.start(0, 1), c.wait(0, within=45)
    if failed(meanwhile := c.sql(0, COUNT)):
        assert "whatif cluster recover --via" in c.log(0, 1000)
        c.start(2, 3, 4)
        assert c.wait(*range(5)) and c.whole() is not None and c.sql(0, COUNT) == [(1001,)]
verdict(not failed(meanwhile), f"two old images give {meanwhile}")

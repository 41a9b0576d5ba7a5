"""The only seed comes back empty while all other nodes are off, and is told to found a cluster. The others then cannot start.

Promise (docs/operating.md): "If its disk is in doubt, empty it: that is always safe".

Nothing can tell the seed that there is a cluster. But it must stop answering once it is called, and the others must start without it.

Cause: they sent their requests to the new etcd, which listens where their voter did, and exited on finding another cluster's catalog.
"""
import subprocess
from lab import Cluster, WHATIF, failed, verdict


class OneSeed(Cluster):
    has_one_founder = True

    def start(self, *nodes):
        for i in nodes:
            log = open(self.data(i) + ".log", "a")
            self.procs[i] = subprocess.Popen(
                [WHATIF, "node", "--data", self.data(i), "--sql", f"127.0.0.1:{self.port + i}", "--peer", self.peer(i),
                 "--seeds", self.peer(0), "--credentials", f"{self.dir}/credentials", *self.flags],
                stdout=log, stderr=log, start_new_session=True)


COUNT = "SELECT count(*) FROM t"
with OneSeed(n=5, flags=["--memory-mib", "512"]) as c:
    while c.sql(0, "SELECT count(*) FROM whatif.nodes WHERE voter") != [(5,)]: c.whole()
    assert not failed(c.sql(0, "CREATE TABLE t (id int) DISTRIBUTED BY (id); INSERT INTO t SELECT generate_series(1, 1000)"))
    c.kill(*range(5)), c.wipe(0), c.start(0), c.order("init"), c.wait(0)
    c.start(1, 2, 3, 4), c.recover_when_asked(via=1), c.wait(1, 2, 3, 4, within=120)
    others, seed = c.sql(1, COUNT), c.sql(0, COUNT)
    c.kill(0), c.wipe(0), c.start(0), c.wait(0)
    print(f"the others count {others}, the seed {seed}, and once emptied again {(at_last := c.sql(0, COUNT))}")
    verdict([others, at_last] != [[(1000,)]] * 2 or "42P01" in seed, "a cluster that a wiped seed has founded displaces the true one")

'''The only seed comes back empty while all other nodes are off, and acknowledges writes that are gone once they return.

Promise (docs/operating.md): "If its disk is in doubt, empty it: that is always safe".

What happens: it says that the cluster's tables do not exist, and takes a new one. That is not in the true cluster.

Cause: without `--nodes`, a lone seed with an empty folder cannot tell this from a first start, and founded a cluster.
'''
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


with OneSeed(n=5, flags=["--memory-mib", "512"]) as c:
    while c.sql(0, "SELECT count(*) FROM whatif.nodes WHERE voter") != [(5,)]: c.whole()
    assert not failed(c.sql(0, "CREATE TABLE earlier AS SELECT 1 AS id"))
    c.kill(*range(5)), c.wipe(0), c.start(0), c.wait(0, within=20)
    read, written = c.sql(0, "SELECT * FROM earlier"), c.sql(0, "CREATE TABLE later AS SELECT 2 AS id")
    c.start(1, 2, 3, 4), c.recover_when_asked(via=1), c.wait(1, 2, 3, 4)
    at_last = c.sql(1, "SELECT * FROM later")
    print(f"the seed alone reads {read}, and writes with {written}\nthe others then give {at_last}")
    if failed(written):
        assert "whatif cluster init" in written
        assert c.whole() is not None and c.sql(0, "SELECT * FROM earlier") == [(1,)], "the seed has not joined again"
    verdict("42P01" in read or not failed(written) and "42P01" in at_last, "a wiped seed answers from an empty cluster")

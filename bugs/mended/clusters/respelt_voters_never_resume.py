"""All nodes are started again with their addresses spelt otherwise, and the catalog never starts.

Promise (docs/operating.md): a node "may come back at any time".

Cause: a vote was tied to the spelling of its address, and not to the node that the address leads to (cluster/src/etcd/supervise.rs).
"""
from lab import Cluster, failed, verdict


class Named(Cluster):
    host = "localhost"
    def peer(self, i): return f"{self.host}:{self.port + 30 + 3 * i}"


with Named(n=5, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    assert not failed(c.sql(0, "CREATE TABLE t (id int); INSERT INTO t VALUES (1)"))
    c.kill(*range(5))
    c.host = "LOCALHOST"
    c.start(*range(5)), c.wait(*range(5), within=120)
    print("they count", ours := c.sql(0, "SET unreachable_timeout = '90s'; SELECT count(*) FROM t"), "; right: [(1,)]")
    verdict(ours != [(1,)], "voters whose addresses are spelt anew never resume")

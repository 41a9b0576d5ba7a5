'''`whatif cluster recover` through two voters that are merely cut off wins over the living majority, whose writes are lost.

Promise (docs/promises.md): an acknowledged load is saved. docs/operating.md asks that the others be really off, but nothing checks it.

What happens: five of seven nodes acknowledge a row during the cut. Once it heals, they serve the table without it. Needs nft.

Cause: crates/cluster/src/etcd/recover.rs raises the epoch, and a voter yields to a higher epoch even if it has seen changes
that came after the log from which that epoch began.
'''
import os, subprocess, time
from lab import Cluster, WHATIF, failed, verdict

COUNT = "SET unreachable_timeout = '2s'; SELECT count(*) FROM t"

def as_node(node): return ["setpriv", f"--regid={4000 + node}", "--clear-groups"]  # by which nft knows its packets

class Nodes(Cluster):
    def start(self, *nodes):
        for node in nodes: super().start(node, prefix=as_node(node))

def cut(some, others):
    ports = lambda i: "{0}-{1}".format(port := int(c.peer(i).split(":")[1]), port + 2)
    rules = "".join(f"meta skgid {4000 + i} tcp dport {ports(j)} reject with tcp reset; " for a in some for b in others for i, j in ((a, b), (b, a)))
    subprocess.run(["nft", f"flush ruleset; table ip cut {{ chain leaving {{ type filter hook output priority 0; {rules} }}; }}"], check=True)

with Nodes(n=7, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    assert not failed(c.sql(0, "CREATE TABLE t (id int) DISTRIBUTED REPLICATED; INSERT INTO t VALUES (1)"))
    few = [i for i in range(7) if os.path.exists(f"{c.data(i)}/voter/etcd")][-2:]
    many = [i for i in range(7) if i not in few]
    c.whole(), cut(few, many), time.sleep(5)
    subprocess.run([*as_node(few[0]), WHATIF, "cluster", "recover", "--via", c.peer(few[0]), "--credentials", f"{c.dir}/credentials"], timeout=60)
    assert not failed(outcome := c.sql(many[0], "SET unreachable_timeout = '30s'; INSERT INTO t VALUES (2)")), outcome
    cut([], [])
    end = time.time() + 50
    while (got := c.sql(many[0], COUNT)) != [(1,)] and time.time() < end: time.sleep(0.5)
    print(f"we give {got}\nright   [(2,)], or a refusal")
    verdict(got == [(1,)], "a recovered minority takes back what the majority acknowledged")

'''`whatif cluster recover` through two voters that are merely cut off wins over the living majority, whose writes are lost.

Promise (docs/promises.md): an acknowledged load is saved.

Five of seven nodes acknowledge a row during the cut. Once it heals no node may serve the table without it, and a second
recovery, even through the minority, must bring it back everywhere. Needs nft.

Cause: a voter yielded to a higher epoch even if it had seen changes after the log from which that epoch began.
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

def recover(node):
    command = [WHATIF, "cluster", "recover", "--via", c.peer(node), "--credentials", f"{c.dir}/credentials"]
    subprocess.run([*as_node(node), *command], timeout=200, check=True)

def count(node):
    end = time.time() + 90
    while failed(got := c.sql(node, COUNT)) and time.time() < end: time.sleep(0.2)
    return got

with Nodes(n=7, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    assert not failed(c.sql(0, "CREATE TABLE t (id int) DISTRIBUTED REPLICATED; INSERT INTO t VALUES (1)"))
    few = [i for i in range(c.n) if os.path.exists(f"{c.data(i)}/voter/etcd")][-2:]
    many = [i for i in range(c.n) if i not in few]
    c.whole(), cut(few, many), time.sleep(5), recover(few[0])
    assert not failed(outcome := c.sql(many[0], "SET unreachable_timeout = '60s'; INSERT INTO t VALUES (2)")), outcome
    cut([], [])
    end, answers = time.time() + 60, []
    while not all("different sides" in c.log(i, 1000) for i in (few[0], many[0])) and time.time() < end and [(1,)] not in answers:
        answers.append(c.sql(many[0], COUNT)), time.sleep(0.1)
    if [(1,)] not in answers:
        recover(few[0])
        answers += [count(i) for i in range(c.n)]
        assert not any(map(failed, answers[-c.n:])), answers
    print(f"we give {set(map(str, answers))}\nright   [(2,)], or a refusal until the second recovery")
    verdict([(1,)] in answers, "a recovered minority takes back what the majority acknowledged")

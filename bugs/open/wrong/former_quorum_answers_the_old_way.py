"""After one voter has been replaced, one old disk lets a quorum of the former voters answer without an acknowledged write.

Promise (docs/promises.md): "A node with an old or empty disk catches up before it votes or answers."

Two voters are away, and one of them is replaced. A row is written. Then two more voters stop, the fifth gets an old disk, and
the two that were away return. For a few seconds the replaced one answers without the row. Nothing is lost. It rests on a race. Needs nft.

Cause: `who_resumes` (crates/cluster/src/etcd/resume.rs) counts on the running successor's vote, but the old logs do not know it.
With the replaced voter they are a quorum by themselves.
"""
import os, signal, subprocess, threading, time
from lab import Cluster, failed, verdict

COUNT = "SET unreachable_timeout = '1s'; SELECT count(*) FROM t"

def logged(text): return [line for i in range(6) for line in c.log(i, 10**6).splitlines() if text in line]

class Nodes(Cluster):
    def start(self, *nodes):  # a group id for each, by which nft knows its packets
        for node in nodes: super().start(node, prefix=["setpriv", f"--regid={4000 + node}", "--clear-groups"])

def isolate(nodes):
    ports = {i: "{0}-{1}".format(port := int(c.peer(i).split(":")[1]), port + 2) for i in range(6)}
    rules = "".join(f"tcp dport {ports[i]} reject with tcp reset; " + "".join(f"meta skgid {4000 + i} tcp dport {it} reject with tcp reset; " for it in ports.values())
                    + f"tcp sport {ports[i]} tcp flags & rst == 0 drop; " for i in nodes)
    subprocess.run(["nft", f"flush ruleset; table ip cut {{ chain leaving {{ type filter hook output priority 0; {rules} }}; }}"], check=True)

with Nodes(n=6, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    assert not failed(c.sql(0, "CREATE TABLE t (id int) DISTRIBUTED REPLICATED; INSERT INTO t VALUES (1)"))
    voters = [i for i in range(6) if os.path.exists(f"{c.data(i)}/voter/etcd")]
    for i in range(6): c.sql(i, COUNT)
    *others, forgetful = voters[:3]
    away, removals = voters[3:], len(logged("removing a member"))
    isolate(away), c.kill(forgetful, sig=signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", c.data(forgetful), f"{c.dir}/old"], check=True)
    c.kill(forgetful, sig=signal.SIGCONT)
    end = time.time() + 90
    while len(logged("removing a member")) == removals and time.time() < end: time.sleep(0.2)
    last = max(logged("removing a member"), default="")
    replaced, laggard = sorted(away, key=lambda i: c.peer(i) not in last)
    is_written = not failed(c.sql(forgetful, "INSERT INTO t VALUES (2)"))
    c.kill(*voters[:3], laggard)
    # The folders stay, as they do on an image of a device.
    subprocess.run(f"find {c.data(forgetful)} -type f -delete && cp -a {c.dir}/old/. {c.data(forgetful)}", shell=True, check=True)
    isolate([replaced]), c.start(forgetful, laggard)
    answers, (successor,) = set(), set(range(6)) - set(voters)
    end = time.time() + 40
    while not all("resumes from its disk" in c.log(i, 20) for i in (forgetful, laggard)) and time.time() < end: time.sleep(0.01)
    # The replaced voter must still run, and the successor be late for the election.
    isolate([successor]), threading.Timer(6, isolate, [[]]).start()
    for returning, seconds in ([], 15), (others, 55):
        c.start(*returning)
        end = time.time() + seconds
        while time.time() < end and not {"[(1,)]", "[(2,)]"} & answers: answers.add(str(c.sql(replaced, COUNT))[:60]), time.sleep(0.02)
    print("written:", is_written, "; the replaced voter's node gave:", answers, "; right: [(2,)], or a refusal")
    print("resumed:", len(logged("resumes from its disk")), "; found the catalog behind:", len(logged("back in time")))
    verdict(is_written and "[(1,)]" in answers, "a quorum of former voters answers without an acknowledged write")

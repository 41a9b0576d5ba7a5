"""A voter that was removed while it was away goes on running when there is no leader, and lends its vote to old logs.

Promise (docs/promises.md): once a write is acknowledged, no node answers the old way.

Two voters that resume from logs of before its removal make a quorum of the old members with it, and elect without the best log.
This shows the first step: it must stop as soon as any node tells it of the later members.

Cause: it stopped only when it heard of a leader (`Voter::act`, crates/cluster/src/etcd/supervise.rs).
"""
import signal, subprocess, time
from lab import Cluster, verdict

def removals(): return sum(c.log(i, 10**6).count("removing a member") for i in range(6))

with Cluster(n=6, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    away, before = max(filter(c.votes, range(6))), removals()
    port = int(c.peer(away).split(":")[1])
    c.kill(away, sig=signal.SIGSTOP)
    # So that no word of its removal waits for it in a socket.
    subprocess.run(["nft", "add table ip away; add chain ip away in { type filter hook input priority 0; };"
        f"add rule ip away in tcp dport {{ {port}, {port + 2} }} drop"], check=True)
    subprocess.run(["ss", "-K", f"sport = :{port + 2} or dport = :{port + 2}"], capture_output=True)
    while removals() == before: time.sleep(0.2)
    time.sleep(3)
    c.kill(*set(range(6)) - {away}), c.start(0)
    subprocess.run(["nft", "delete table ip away"], check=True)
    c.kill(away, sig=signal.SIGCONT)
    end = time.time() + 40
    while c.votes(away) and time.time() < end: time.sleep(0.2)
    print(c.log(away, 3))
    verdict(c.votes(away), "a removed voter goes on running while there is no leader")

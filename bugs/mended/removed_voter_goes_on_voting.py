"""A voter that was removed while it was away goes on running when there is no leader, and lends its vote to old logs.

Promise (docs/promises.md): once a write is acknowledged, no node answers the old way.

Two voters that resume from logs of before its removal make a quorum of the old members with it, and elect without the best log.
This shows the first step: it must stop as soon as any node tells it of the later members.

Cause: it stopped only when it heard of a leader (`Voter::act`, crates/cluster/src/etcd/supervise.rs).
"""
import glob, signal, subprocess, time
from lab import Cluster, verdict

def votes(i): return any(open(path).read() for path in glob.glob(f"/proc/{c.procs[i].pid}/task/*/children"))

with Cluster(n=6, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None and votes(4)
    port = int(c.peer(4).split(":")[1])
    c.kill(4, sig=signal.SIGSTOP)
    # So that no word of its removal waits for it in a socket.
    subprocess.run(["nft", "add table ip away; add chain ip away in { type filter hook input priority 0; };"
        f"add rule ip away in tcp dport {{ {port}, {port + 2} }} drop"], check=True)
    subprocess.run(["ss", "-K", f"sport = :{port + 2} or dport = :{port + 2}"], capture_output=True)
    while not any("removing a member" in c.log(i, 1000) for i in range(6)): time.sleep(0.2)
    time.sleep(3)
    c.kill(0, 1, 2, 3, 5), c.start(0)
    subprocess.run(["nft", "delete table ip away"], check=True)
    c.kill(4, sig=signal.SIGCONT)
    end = time.time() + 40
    while votes(4) and time.time() < end: time.sleep(0.2)
    print(c.log(4, 3))
    verdict(votes(4), "a removed voter goes on running while there is no leader")

"""Every voter needs a new block for the entry that ends a file of its log, so disks that fill just then end them all.

Promise (docs/operating.md, "When disks fill"): a node gives up its ballast so that the catalog lives.

What happens: the nodes are paused, which stands for the moment before they look at their disks. The disks are filled, and the voters
are taken past the end of their first file.

Cause: etcd allocates 64 MB for a file, and begins the next only after an entry has gone past that. Voters that began together get
there at nearly the same entry.
"""
import base64, glob, http.client, json, os, signal, ssl, time
from contextlib import suppress
from lab import *

ENTRY = json.dumps({"key": base64.b64encode(bytes(1 << 20)).decode()})

def append(entries):
    """Deleting a key that is not there takes room in the log alone."""
    folder, tls = os.path.dirname(glob.glob(c.data(0) + "/*/voter.pem")[0]), ssl._create_unverified_context()
    tls.load_cert_chain(folder + "/voter.pem", folder + "/voter.key")
    etcd = http.client.HTTPSConnection("127.0.0.1", c.port + 31, context=tls, timeout=10)
    for _ in range(entries): etcd.request("POST", "/v3/kv/deleterange", ENTRY), etcd.getresponse().read()

def voters(): return sum(map(c.votes, nodes))

c, nodes = Cluster(n=3, flags=["--memory-mib", "512"]), range(3)
for i in nodes: mount_disk(c.data(i))
with c:
    assert c.whole() is not None
    time.sleep(2)
    for i in nodes: os.kill(c.procs[i].pid, signal.SIGSTOP), fill_disk(c.data(i))
    append(55)
    assert voters() == 3, "a voter exited before the end of its file"
    with suppress(OSError, http.client.HTTPException): append(10)
    time.sleep(2)
    gone = 3 - voters()
print("right: the catalog keeps its quorum")
verdict(gone >= 2, f"{gone} of 3 voters exited")

"""Every voter needs a new block for the entry that ends a file of its log, so disks that fill just then end them all.

Promise (docs/operating.md, "When disks fill"): a node gives up its ballast so that the catalog lives.

What happens: the nodes are paused, which stands for the moment before they look at their disks. The disks are filled, and the voters
are taken past the end of their first file. With room again, they are taken past the end of the second.

Cause: etcd allocates 64 MB for a file, and begins the next only after an entry has gone past that. Voters that began together get
there at nearly the same entry. If it then cannot allocate the file after the next, it exits when it comes to need that.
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
for i in nodes:
    mount_disk(c.data(i))
    # FREE_MIB leaves the disks too little room to hold any ahead. Off, since that shows another bug, whose script sets
    # it. There is no gain to measure. See journal/bugs/voters_without_room_ahead_outgrow_a_log_file.md.
    if free_mib := os.environ.get("FREE_MIB"):
        with open(c.data(i) + "/others", "wb") as others:
            os.posix_fallocate(others.fileno(), 0, shutil.disk_usage(c.data(i)).free - (int(free_mib) << 20))
with c:
    assert c.whole() is not None
    time.sleep(2)
    for i in nodes: os.kill(c.procs[i].pid, signal.SIGSTOP), fill_disk(c.data(i))
    append(55)
    assert voters() == 3, "a voter exited before the end of its file"
    with suppress(OSError, http.client.HTTPException): append(10)
    time.sleep(2)
    gone = 3 - voters()
    for i in nodes: os.remove(c.data(i) + "/filler")
    with suppress(OSError, http.client.HTTPException): append(65)
    time.sleep(2)
    gone_later = 3 - voters()
    files = [len(glob.glob(c.data(i) + "/voter/etcd/member/wal/*.wal")) for i in nodes]
    assert gone_later or files == [3] * 3, f"the logs have {files} files"
print("right: the catalog keeps its quorum")
verdict(gone_later > 0, f"{gone} of 3 voters had exited after the first file, and {gone_later} after the second")

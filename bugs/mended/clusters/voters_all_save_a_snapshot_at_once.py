"""Every voter needs a new block at the same change of the catalog, so disks that fill just then end them all.

Promise (docs/operating.md, "When disks fill"): a node gives up its ballast so that the catalog lives.

What happens: the nodes are paused, which stands for the moment before they look at their disks. Their voters are taken to just
before the 10,000th entry of the log, the disks are filled, and a few more entries follow.

Cause: etcd writes a snapshot, which is a new file, every so many entries, and exits if it cannot. All voters had one number.
"""
import glob, http.client, json, os, signal, ssl, time
from concurrent.futures import ThreadPoolExecutor
from lab import *

SNAPSHOT_AT, MARGIN, CLIENTS = 10_000, 5, 16

def connect():
    folder, tls = os.path.dirname(glob.glob(c.data(0) + "/*/voter.pem")[0]), ssl._create_unverified_context()
    tls.load_cert_chain(folder + "/voter.pem", folder + "/voter.key")
    return http.client.HTTPSConnection("127.0.0.1", c.port + 31, context=tls, timeout=10)

def call(etcd, path, body):
    etcd.request("POST", "/v3/" + path, json.dumps(body))
    return json.load(etcd.getresponse())

def index(): return int(call(connect(), "maintenance/status", {})["raftIndex"])

def append(entries):
    """Deleting a key that is not there takes an entry, and changes nothing."""
    etcd = connect()
    try:
        for _ in range(entries): call(etcd, "kv/deleterange", {"key": "eA=="})
    except (OSError, http.client.HTTPException, ValueError): pass

def voters():
    states = [open(stat).read() for stat in glob.glob("/proc/[0-9]*/stat")]
    return sum("(etcd) " in state and "(etcd) Z" not in state for state in states)

c, nodes = Cluster(n=5, flags=["--memory-mib", "512"]), range(5)
for i in nodes: mount_disk(c.data(i))
with c:
    assert c.whole() is not None
    time.sleep(2)
    for i in nodes: os.kill(c.procs[i].pid, signal.SIGSTOP)
    with ThreadPoolExecutor(CLIENTS) as pool:
        while (left := SNAPSHOT_AT - MARGIN - index()) > 0:
            list(pool.map(append, [left // (2 * CLIENTS)] * CLIENTS if left > 2 * CLIENTS else [1]))
    for i in nodes: fill_disk(c.data(i))
    before = voters()
    append(2 * MARGIN), time.sleep(2)
    gone = before - voters()
print("right: the catalog keeps its quorum")
verdict(gone >= 3, f"{gone} of {before} voters exited")

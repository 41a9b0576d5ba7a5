'''After your own etcd is restored from a backup, nodes that were off meanwhile build on it, and the others then accept the loss.

Promise (docs/operating.md): the nodes refuse a catalog that is older than one they have seen, until `whatif cluster recover`.

What happens: three nodes acknowledge a row. Three others, which were off, start on the restored catalog and make some
changes. The first three come back, and serve the table without that row.

Cause: a node remembers only an epoch and a count of changes (`Progress`, in the file `seen`), which do not tell two
histories apart once the second is as long.
'''
import shutil, socket, subprocess, time
from contextlib import contextmanager
from lab import LAB, Cluster, failed, must, verdict

ETCD = "http://127.0.0.1:12379"


@contextmanager
def etcd(folder):
    flags = ["--data-dir", f"{LAB}/{folder}", "--listen-client-urls", ETCD, "--advertise-client-urls", ETCD]
    process = subprocess.Popen(["etcd", *flags], stderr=subprocess.DEVNULL)
    while socket.socket().connect_ex(("127.0.0.1", 12379)) and process.poll() is None: time.sleep(0.05)
    try: yield
    finally: process.terminate(), process.wait()


def soon(node, text):
    end = time.time() + 15
    while failed(outcome := cluster.sql(node, text)) and time.time() < end: time.sleep(0.3)
    return outcome


def start(*nodes):
    for node in nodes: cluster.start(node, extra=["--peer", cluster.peer(node), "--credentials", f"{cluster.dir}/credentials"])
    cluster.wait(*nodes, within=15)


cluster = Cluster(flags=["--etcd", ETCD, "--nodes", "6", "--memory-mib", "512"])
with etcd("catalog"):
    start(*range(6))
    must(cluster.connect(), "CREATE TABLE t (a int) DISTRIBUTED REPLICATED; INSERT INTO t VALUES (1)")
    cluster.whole(), cluster.kill(*range(6))
shutil.copytree(f"{LAB}/catalog", f"{LAB}/backup")
with etcd("catalog"):
    start(0, 1, 2)
    assert not failed(outcome := soon(0, "INSERT INTO t VALUES (2)")), outcome
    assert soon(1, "SELECT a FROM t ORDER BY a") == [(1,), (2,)]
    cluster.kill(0, 1, 2)
with etcd("backup"):
    start(3, 4, 5)
    for number in range(30):
        if failed(outcome := soon(3, f"CREATE SCHEMA s{number}")): break
    print("the last change on the old catalog:", outcome)
    start(0, 1, 2)
    got = soon(0, "SELECT a FROM t ORDER BY a")
    cluster.kill(*range(6))
print(f"we give {got}\nright   [(1,), (2,)], or a refusal")
verdict(got == [(1,)], "nodes that acknowledged a row accept a restored catalog without it")

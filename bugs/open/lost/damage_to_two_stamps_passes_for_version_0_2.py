"""A catalog that has lost a name, and also the last write of two of the ledger's stamps, passes as whole, and the name's files are deleted.

Promise (ARCHITECTURE.md): an answer of the catalog is believed only if it is whole.

Cause: a node of version 0.2 writes only the third stamp, and keeps no ledger, so after its change the digest is made anew
(crates/cluster/src/catalog/ledger.rs). A write that both others have lost looks the same.
"""
import base64, json, socket, subprocess, time, urllib.request
from lab import LAB, Cluster, must, verdict

ETCD, STAMPS = "http://127.0.0.1:12379", ["whatif/state/stamp", "whatif/state/countersign"]


def ask(action, key):
    request = json.dumps({"key": base64.b64encode(key.encode()).decode()}).encode()
    return json.load(urllib.request.urlopen(f"{ETCD}/v3/kv/{action}", request))


def start():
    for node in range(3): cluster.start(node, extra=["--peer", cluster.peer(node), "--credentials", f"{cluster.dir}/credentials"])
    cluster.wait(*range(3), within=15)


flags = ["--data-dir", f"{LAB}/etcd", "--listen-client-urls", ETCD, "--advertise-client-urls", ETCD]
etcd = subprocess.Popen(["etcd", *flags], stderr=subprocess.DEVNULL)
while socket.socket().connect_ex(("127.0.0.1", 12379)) and etcd.poll() is None: time.sleep(0.05)
cluster = Cluster(flags=["--etcd", ETCD, "--nodes", "3", "--memory-mib", "512"])
start()
must(cluster.connect(), "CREATE TABLE t AS SELECT 1 AS a")
cluster.whole(), cluster.kill(*range(3))

assert ask("deleterange", "whatif/state/names/t")["deleted"] == "1"
for stamp in STAMPS:
    writes = int(ask("range", stamp)["kvs"][0]["version"])
    ask("deleterange", stamp)
    for _ in range(writes - 1): ask("put", stamp)
start()
got = cluster.sql(0, "SELECT a FROM t")
cluster.kill(*range(3)), etcd.kill()
print(f"we give {got}\nright   a refusal of the damaged catalog")
verdict("42P01" in got, "a catalog that has lost a name and one write of two stamps is believed")

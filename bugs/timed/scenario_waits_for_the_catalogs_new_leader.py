"""A scenario on a capture that was being replaced waited up to 4.4 s when the catalog's leader and another voter fell silent.

Promise (docs/promises.md): "With two down no declared scenario waits 2 s longer".

Cause: a node that has been warned of a change must ask the catalog. It asked the voters in turn, ever more slowly, the silent ones too.
"""
import ssl
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPSConnection
from lab import *

TRIALS = int(os.environ.get("TRIALS", 3))
ASK = "WHAT IF (UPDATE t SET v = v + 1) SELECT * FROM total"
MAKE = "CREATE OR REPLACE CAPTURE total AS SELECT sum(v) FROM t ALLOW (UPDATE t SET v)"


def metric(node, name):
    folder = f"{c.data(node)}/voter"
    tls = ssl.create_default_context(cafile=f"{folder}/ca.pem")
    tls.load_cert_chain(f"{folder}/voter.pem", f"{folder}/voter.key")
    etcd = HTTPSConnection("127.0.0.1", int(c.peer(node).split(":")[1]) + 1, timeout=5, context=tls)
    try: etcd.request("GET", "/metrics")
    except OSError: return None
    return int(etcd.getresponse().read().decode().split(f"\netcd_server_{name} ")[1][0])


def trial():
    """The wait on each of the other nodes."""
    assert all(c.whole(node) is not None for node in range(c.n))
    voters = [node for node in range(c.n) if metric(node, "is_learner") == 0]
    leader, follower, *_ = sorted(voters, key=lambda node: not metric(node, "is_leader"))
    writer, *readers = others = [c.connect(node) for node in range(c.n) if node not in (leader, follower)]
    for db in others: must(db, ASK)
    with ThreadPoolExecutor(c.n) as pool:
        # The write warns all others at once, and then waits half a second for this one.
        c.kill(follower, sig=signal.SIGSTOP)
        pool.submit(run, writer, "DROP CAPTURE total")
        time.sleep(0.25)
        c.kill(leader, sig=signal.SIGSTOP)
        waits = list(pool.map(lambda db: timed(must, db, ASK)[1], readers))
        c.kill(leader, follower, sig=signal.SIGCONT)
    must(writer, MAKE)
    return waits


with Cluster(n=7) as c, c.connect(0) as db:
    c.whole()
    must(db, "CREATE TABLE t DISTRIBUTED BY (id) AS SELECT n AS id, n AS v FROM generate_series(1, 100) n")
    must(db, MAKE)
    trials = [trial() for _ in range(TRIALS)]
verdict(max(map(max, trials)) > 2, f"waits of {trials} s")

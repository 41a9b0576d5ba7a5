"""A scenario on a capture that is being changed waits over 2 s when the catalog's leader is lost, and then its successor.

Promise (docs/promises.md): "With two down no declared scenario waits 2 s longer". The same page admits the exception.

Cause: a node that has been warned of a change must ask the catalog, and each election takes 1 to 2 s. See the journal for why that stays.
"""
import ssl
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from lab import *

TRIES_FOR_S = 25
ASK = "WHAT IF (UPDATE t SET v = v + 1) SELECT * FROM total"
MAKE = "CREATE OR REPLACE CAPTURE total AS SELECT sum(v) FROM t ALLOW (UPDATE t SET v)"


def voter(node):
    folder, tls = f"{c.data(node)}/voter", ssl._create_unverified_context()
    tls.load_cert_chain(f"{folder}/voter.pem", f"{folder}/voter.key")
    return HTTPSConnection("127.0.0.1", c.port + 31 + 3 * node, timeout=2, context=tls)


def find_leader(voters):
    end = time.time() + 10
    while time.time() < end:
        for node, etcd in voters.items():
            try:
                etcd.request("POST", "/v3/maintenance/status", "{}")
                status = json.load(etcd.getresponse())
                if status.get("leader") == status["header"]["member_id"]: return node
            except (OSError, HTTPException, KeyError): etcd.close()
    verdict(False, "no leader was found")


def trial():
    """The longest wait on a node that was never paused. No more than two are paused at a time."""
    c.whole()
    voters = {node: voter(node) for node in range(c.n) if c.votes(node)}
    leader = find_leader(voters)
    del voters[leader]
    bystander, writer = next(node for node in range(c.n) if node not in [leader, *voters]), min(voters)
    readers = {node: c.connect(node) for node in voters}
    for reader in readers.values(): run(reader, ASK)
    with ThreadPoolExecutor(c.n) as pool, c.connect(writer) as writing:
        # The write warns all others at once, and then waits half a second for this one.
        c.kill(bystander, sig=signal.SIGSTOP)
        pool.submit(run, writing, "DROP CAPTURE total")
        time.sleep(0.25)
        c.kill(leader, sig=signal.SIGSTOP)
        c.kill(bystander, sig=signal.SIGCONT)
        asked = {node: pool.submit(timed, run, reader, ASK) for node, reader in readers.items()}
        c.kill(successor := find_leader(voters), sig=signal.SIGSTOP)
        waits = [answer.result()[1] for node, answer in asked.items() if node != successor]
        c.kill(leader, successor, sig=signal.SIGCONT)
    return max(waits)


with Cluster(n=7) as c, c.connect(0) as db:
    c.whole()
    must(db, "CREATE TABLE t DISTRIBUTED BY (id) AS SELECT n AS id, n AS v FROM generate_series(1, 100) n")
    waits, end = [], time.time() + TRIES_FOR_S
    while max(waits, default=0) <= 2 and time.time() < end:
        run(db, MAKE)
        waits.append(trial())
verdict(max(waits) > 2, f"waits of {waits} s")

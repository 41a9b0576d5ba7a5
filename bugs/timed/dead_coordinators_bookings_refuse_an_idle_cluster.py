"""After a node dies with many scenarios under way, the idle cluster refuses scenarios as "overloaded" for half a minute: several times as long as those would have taken.

Promise: "Nothing is refused while there is time to spare" (docs/limits.md, Overload), and scenarios go on when a node is lost.
Cause: the gate (cluster/src/gate/ledger.rs) keeps the bookings of a coordinator that is down until they lapse, which is after the whole
line's price and more, or until a later scan overtakes them. None does, since all later ones are refused.
"""
import os
import threading
import time
from lab import Cluster, failed, run, timed, verdict

SCENARIO = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE md5(repeat(call_id::text, 30)) < '8{}') SELECT sum(revenue) FROM revenue"
CLIENTS = 60

class OneCoreEach(Cluster):
    def start(self, *nodes):
        cores = sorted(os.sched_getaffinity(0))
        for i in nodes: super().start(i, prefix=["taskset", "-c", str(cores[-1 - i % len(cores)])])

def busy_s(cluster):
    fields = [open(f"/proc/{cluster.procs[i].pid}/stat").read().rsplit(") ", 1)[1].split() for i in (0, 2)]
    return sum(int(own[11]) + int(own[12]) for own in fields) / 100

def flood(cluster, number):
    with cluster.connect(1) as db: run(db, "SET queue_timeout = 0"), run(db, SCENARIO.format(number))

with OneCoreEach(n=3, flags=["--memory-mib", "1024"]) as cluster:
    cluster.larkspur(150_000), cluster.whole()
    for number in range(4):
        answer, took = timed(cluster.sql, 2, SCENARIO.format(number))
        assert not failed(answer), "the control"
    print("alone it takes", took, "s; the gate is", cluster.sql(2, "SELECT DISTINCT gate FROM whatif.gate"), "and node 1 is", cluster.peer(1))
    clients = [threading.Thread(target=flood, args=(cluster, number)) for number in range(CLIENTS)]
    [client.start() for client in clients], time.sleep(1.5)
    cluster.kill(1), [client.join() for client in clients]
    began, refused_until = time.time(), 0
    time.sleep(3)
    while time.time() - began < 90 and failed(answer := cluster.sql(2, SCENARIO.format(0))):
        refused_until = time.time() - began
        print(f"{refused_until:.0f} s", answer, cluster.sql(2, "SELECT booked FROM whatif.gate"), f"processor time so far: {busy_s(cluster):.1f} s"), time.sleep(3)
    print(f"{time.time() - began:.1f} s", answer)
verdict(refused_until > 5, f"the idle cluster refused a lone scenario until {refused_until:.0f} s after the node's death")

"""A scenario of a second waits out its whole queue_timeout, here 20 s, because another user runs a long one that differs only in a number.

Promise: 154. A statement of over 2 s holds up no other.
What happens: with `queue_timeout = 0` it is answered at once. A program that raises the setting so as not to be refused waits that long.
Cause: Ledger::objection (cluster/src/gate/ledger.rs) lets work of an unmeasured shape in one at a time, and answers `Later` until the bid's
patience is over, however long the first has been running. A shape is a statement without its values, whoever sends it.
"""

import threading
import time

import lab

SCENARIO = "WHAT IF (UPDATE calls SET discount = 0.1 WHERE md5(repeat(call_id::text, {})) < '8') SELECT max(revenue) FROM revenue"

with lab.Cluster(n=3, flags=["--memory-mib", "1024"]) as cluster:
    cluster.larkspur(1_000_000), cluster.whole()
    for user in "ann", "bob":
        lab.must(cluster.connect(), f"CREATE USER {user} PASSWORD 'secret-secret'; GRANT pg_read_all_data TO {user}")
    ann, bob = cluster.connect(0, "ann", "secret-secret"), cluster.connect(1, "bob", "secret-secret")
    lab.must(bob, "SET queue_timeout = '20s'")
    long = threading.Thread(target=lab.run, args=(ann, SCENARIO.format(50_000)), daemon=True)
    long.start(), time.sleep(3)
    right, quick = lab.timed(lab.must, bob, SCENARIO.format(1).replace("max(revenue)", "max(revenue) AS most"))
    print("with another name for its column:", right, quick, "s")
    assert quick < 5, "the control fails"
    got, took = lab.timed(lab.run, bob, SCENARIO.format(1))
    print("as Ann has written it:", got, took, "s")
    assert long.is_alive(), "the long scenario has ended too soon"
    ann.cancel()
lab.verdict(got != right or took > quick + 5, f"a short scenario waited {took} s for another user's long one")

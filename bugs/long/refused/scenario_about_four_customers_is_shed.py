"""While another user floods three nodes, a third of the scenarios about four listed customers get 53000. Those about one never do.

Promise: P155 (one about a few listed customers is never refused; docs/limits.md).
What happens: each takes a millisecond. With the default of four shards a node, a quarter of all shards is 3 keys on three nodes, and 5 on five.
Cause: `Gatherer::gather_with` in cluster/src/gather/gatherer.rs books light work as `is_wide` by its share of the shards (`BOOKED_FROM_ONE_IN`),
  however few keys it names.
"""

import collections
import os
import threading
import time
import lab

CORES = sorted(os.sched_getaffinity(0))
TABLE = """CREATE TABLE calls (id bigint, customer bigint, seconds integer, discount numeric(5,4)) DISTRIBUTED BY (customer);
INSERT INTO calls SELECT g, g % 50001, g % 997, (g % 3) / 10.0 FROM generate_series(1, 1800000) g"""
CAPTURE = "CREATE CAPTURE bills AS SELECT customer, sum(round(seconds * (1 - discount), 1)) AS total FROM calls GROUP BY 1 ALLOW (ALL)"
SCAN = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE (id::text || '{n}') LIKE '%77%') SELECT sum(total) FROM bills"
QUOTE = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE seconds > {n} % 900) SELECT * FROM bills WHERE customer IN "
ANN = dict(user="ann", password="a-long-password-1")


class SmallNodes(lab.Cluster):
    def start(self, *nodes):
        for i in nodes:
            super().start(i, prefix=["taskset", "-c", str(CORES[i % len(CORES)])])


with SmallNodes(n=3, flags=["--memory-mib", "1024"]) as cluster:
    sql, outcomes = cluster.connect(), collections.Counter()
    for text in TABLE, CAPTURE, f"CREATE USER ann PASSWORD '{ANN['password']}'; GRANT SELECT ON calls, bills TO ann":
        lab.must(sql, text)
    end = time.time() + 20

    def keep_asking(name, text, who, pause, number):
        connection, n = cluster.connect(number % 3, **who), number * 1000
        while time.time() < end:
            result = lab.run(connection, text.format(n=(n := n + 1)))
            outcomes[name, result[6:11] if lab.failed(result) else "answered"] += 1
            time.sleep(pause)

    clients = [("flood", SCAN, ANN, 0.1, i) for i in range(30)]
    clients += [
        (name, QUOTE + keys, {}, 0.02, i) for i in range(3) for name, keys in (("one", "(5)"), ("four", "(5, 6, 7, 8)"))
    ]
    threads = [threading.Thread(target=keep_asking, args=client) for client in clients]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print(dict(outcomes))
    assert outcomes["flood", "53000"], "the cluster was not overloaded"
    assert outcomes["one", "answered"] and not outcomes["one", "53000"], "the control fails"
lab.verdict(
    any(name == "four" and outcome != "answered" for name, outcome in outcomes),
    "a scenario about a few listed customers is refused",
)

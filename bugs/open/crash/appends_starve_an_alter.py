"""While others insert single rows, an ALTER TABLE that only sets a default never gets through.

Promise: "No statement stops the others" (docs/promises.md). docs/sql.md allows a conflict, but a statement by itself is tried 50 times.
What happens: beside six inserting clients an UPDATE commits within a second, but the ALTER loses each time until its timeout, and PURGE gets 40001.
Cause: load/src/turns.rs counts losses only within one commit. For an altered table, tables/src/commit.rs `merge_table` ends that
commit at the first foreign append. session/src/session.rs then runs the statement again, with a new snapshot and no losses, so it
never reserves the table.
"""
import itertools, threading, time
from lab import Cluster, failed, must, run, timed, verdict

with Cluster(n=3, flags=["--memory-mib", "1024"]) as cluster:
    admin, stop = cluster.connect(), threading.Event()
    must(admin, "CREATE TABLE t (id int, x int) DISTRIBUTED BY (id); INSERT INTO t SELECT g, 0 FROM generate_series(1, 20000) g")

    def insert(client):
        connection = cluster.connect(client % 3)
        for n in itertools.count((client + 1) * 1000000):
            if stop.is_set(): return
            run(connection, f"INSERT INTO t VALUES ({n}, 0)")

    clients = [threading.Thread(target=insert, args=(client,)) for client in range(6)]
    for client in clients: client.start()
    time.sleep(1)
    must(admin, "SET statement_timeout = '10s'")
    print("UPDATE:", timed(run, admin, "UPDATE t SET x = 1 WHERE id = 1"))
    outcomes = [timed(run, admin, f"ALTER TABLE t ALTER x SET DEFAULT {n}") for n in (1, 2)]
    stop.set()
    for client in clients: client.join()
    print("ALTER:", outcomes, "\nright: ALTER TABLE, within a second or two")
    verdict(any(failed(outcome) for outcome, _ in outcomes), "a stream of inserts starves ALTER TABLE")

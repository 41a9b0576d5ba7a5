"""An ordinary user's load into a table with a primary key never commits, while single rows are inserted through other nodes.

Promises: 55 (a reply within a minute), 37 and 109 (appends with other keys do not conflict, and neither writer waits).
What happens: without the key, or without the inserts, the load takes seconds. With both, it has no reply after a minute, though no key is repeated.
Cause: `check_merged` in constraints/src/writes.rs reads the whole load's keys again in each attempt to commit, and keeps nothing of the last.
So each attempt loses to the next insert. Only an administrator may reserve a turn (tables/src/turns.rs).
"""

import itertools
import threading
import time
import lab

USER = dict(user="loader", password="a long phrase")

with lab.Cluster(n=3, flags=["--memory-mib", "1024"]) as cluster:
    cluster.whole(), lab.must(cluster.connect(), "CREATE USER loader PASSWORD 'a long phrase'")

    def loads(table, key, fed_through=(1, 2, 1, 2)):
        lab.must(
            cluster.connect(), f"CREATE TABLE {table} (customer integer, id text {key}); GRANT ALL ON {table} TO loader"
        )
        stop, fed, numbers = threading.Event(), [], itertools.count(1)

        def feed(node):
            db = cluster.connect(node, **USER)
            while not stop.wait(0.02):
                fed.append(lab.run(db, f"INSERT INTO {table} VALUES (7, md5('-{next(numbers)}'))"))

        feeders = [threading.Thread(target=feed, args=[node]) for node in fed_through]
        [it.start() for it in feeders], time.sleep(1)
        db = cluster.connect(**USER)
        lab.must(db, "SET statement_timeout = '65s'")
        outcome, seconds = lab.timed(
            lab.run, db, f"INSERT INTO {table} SELECT n, md5(n::text) FROM generate_series(1, 3000000) n"
        )
        stop.set(), [it.join() for it in feeders]
        print(f"{table}: {outcome} after {seconds} s, beside {len(fed)} inserts")
        return outcome == "INSERT 0 3000000" and not any(map(lab.failed, fed))

    assert loads("plain", "") and loads("unfed", "PRIMARY KEY", ()), "a control fails"
    shows = not loads("keyed", "PRIMARY KEY")
lab.verdict(shows, "a load into a table with a key goes a minute without a reply")

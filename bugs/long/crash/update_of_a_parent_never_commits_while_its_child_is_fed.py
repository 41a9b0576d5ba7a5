"""An ordinary user's UPDATE of a column that is in no key never ends, while another table that refers to this one gets inserts.

Promises: 55 (a reply within a minute), 113 (a constraint costs nothing for a statement that sets none of its columns), 37 and 109
(appends do not conflict with it, and neither writer waits).
What happens: without the foreign key it takes 0.1 s. With it, on one idle node, it has no reply after minutes. An administrator's gets through.
Cause: each insert into the child stamps the parent's name anew (`add_linked` in tables/src/merged.rs, `Change::Keep`). The UPDATE's commit is
then decided again, and each time `orphaned` in constraints/src/writes.rs joins all the keys that were rewritten, whatever columns were set. So
it always loses to the next insert: 200 swaps, in each of 50 attempts. Only an administrator may reserve a turn (tables/src/turns.rs).
"""

import threading
import time
import lab

TABLES = """CREATE TABLE {0}_customers (id bigint PRIMARY KEY, credit integer);
INSERT INTO {0}_customers SELECT n, 0 FROM generate_series(1, 1000000) n;
CREATE TABLE {0}_calls (customer bigint {1}, seconds integer); GRANT ALL ON {0}_customers, {0}_calls TO billing"""
USER = dict(user="billing", password="a long phrase")

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(cluster.connect(), "CREATE USER billing PASSWORD 'a long phrase'")

    def updates(name, key):
        lab.must(cluster.connect(), TABLES.format(name, key))
        stop, fed = threading.Event(), []

        def feed():
            db = cluster.connect(**USER)
            while not stop.wait(0.02):
                fed.append(lab.run(db, f"INSERT INTO {name}_calls VALUES (7, 60)"))

        feeders = [threading.Thread(target=feed) for _ in range(2)]
        [it.start() for it in feeders], time.sleep(1)
        db = cluster.connect(**USER)
        lab.must(db, "SET statement_timeout = '62s'")
        outcome, seconds = lab.timed(lab.run, db, f"UPDATE {name}_customers SET credit = credit + 1")
        stop.set(), [it.join() for it in feeders]
        print(f"{name}: {outcome} after {seconds} s, beside {len(fed)} inserts")
        return outcome == "UPDATE 1000000" and not any(map(lab.failed, fed))

    assert updates("plain", ""), "the control fails"
    shows = not updates("keyed", "REFERENCES keyed_customers")
lab.verdict(shows, "an UPDATE of a parent goes a minute without a reply")

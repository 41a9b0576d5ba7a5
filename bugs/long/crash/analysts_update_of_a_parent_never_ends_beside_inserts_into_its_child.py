"""An analyst's UPDATE of a column that no constraint has gets no reply, for as long as others insert rows into another table that refers to hers.

Promises: 55 (no statement on a healthy node goes 60 s without a reply), 113 (a constraint costs nothing for a statement that sets none of its
columns) and 37 (appends do not conflict with an update).
What happens: on one idle node, the UPDATE takes a fifth of a second, and as little beside the inserts if the foreign key is NOT ENFORCED. With the key it
has no reply after a minute: it may lose 200 swaps in each of 50 attempts.
Cause: each commit to a child stamps its parent's name anew (`add_linked` in tables/src/merged.rs, `Change::Keep` in cluster/src/commit/change.rs), so the
UPDATE decides again. Each decision searches all rewritten rows for vanished keys (`orphaned` in constraints/src/writes.rs), though no key was set, and so is
always slower than the next insert. Only an administrator's commit takes a turn (`Call::turn`).
"""

import threading
import lab


def update_beside_inserts(name, enforced):
    lab.must(
        admin,
        f"CREATE SCHEMA {name}; GRANT USAGE ON SCHEMA {name} TO ann; CREATE TABLE {name}.customers (id bigint PRIMARY KEY, points integer);"
        f"CREATE TABLE {name}.calls (customer bigint REFERENCES {name}.customers {enforced});"
        f"INSERT INTO {name}.customers SELECT i, 0 FROM generate_series(1, 500000) i; GRANT SELECT, UPDATE ON {name}.customers TO ann",
    )
    done, inserts = threading.Event(), []

    def insert():
        db = cluster.connect()
        while not done.is_set():
            inserts.append(lab.run(db, f"INSERT INTO {name}.calls VALUES (5)"))

    writers = [threading.Thread(target=insert) for _ in range(3)]
    for writer in writers:
        writer.start()
    outcome, seconds = lab.timed(lab.run, ann, f"UPDATE {name}.customers SET points = points + 1")
    done.set()
    for writer in writers:
        writer.join()
    print(f"{name}: {outcome} after {seconds} s, beside {dict(lab.Counter(inserts))}")
    return outcome == "UPDATE 500000" and not any(map(lab.failed, inserts))


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(admin, "CREATE USER ann PASSWORD 'pass-phrase-ann'")
    ann = cluster.connect(0, "ann", "pass-phrase-ann")
    lab.must(ann, "SET statement_timeout = '61s'")
    assert update_beside_inserts("control", "NOT ENFORCED"), "the control fails"
    shows = not update_beside_inserts("keyed", "")
lab.verdict(shows, "an UPDATE that sets no key does not end beside inserts into another table")

"""SERIALIZABLE forgets the rows that decided a constraint for a write that a later write of the same transaction undid.

Promise: 37.
What happens: Ann deletes a plan, and so learns that no contract has it. She inserts it again, and Bob adds a contract. Both commit, in no serial order.
Cause: `note_undone` in tables/src/reads.rs is called only by a rollback.
"""

import lab

TABLES = """DROP TABLE IF EXISTS contracts, plans, log; CREATE TABLE plans (id integer PRIMARY KEY, fee integer); INSERT INTO plans VALUES (1, 1), (2, 2);
CREATE TABLE contracts (plan integer REFERENCES plans); CREATE TABLE log (n integer)"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    ann, bob = cluster.connect(), cluster.connect()

    def both_commit(look, other):
        lab.must(ann, TABLES)
        lab.must(ann, "BEGIN ISOLATION LEVEL SERIALIZABLE"), lab.must(ann, look), lab.must(ann, "INSERT INTO log VALUES (1)")
        lab.must(bob, f"BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE log; {other}; COMMIT")
        print(look, "->", outcome := lab.run(ann, "COMMIT"))
        return outcome == "COMMIT"

    assert not both_commit("SELECT max(fee) FROM plans", "INSERT INTO plans VALUES (3, 3)"), "the control fails"
    shows = [
        both_commit("DELETE FROM plans WHERE id = 2; INSERT INTO plans VALUES (2, 0)", "INSERT INTO contracts VALUES (2)"),
    ]
lab.verdict(any(shows), "two serializable transactions commit in no serial order")

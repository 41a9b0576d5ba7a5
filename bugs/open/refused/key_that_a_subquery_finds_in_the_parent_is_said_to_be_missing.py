"""A scenario that takes its new key from the parent table gets 23503, "is not present in table", if that row is younger than the capture.

Promises: 108 and 11; exception 43 says that checks on a table which a subquery reads go by today's rows. No rerun gives this error: on today's
plans the customers move to 2, and on the pinned ones to 1.
Cause: the subquery reads today's parent, but `Supposed::linked` in capture/src/ask/constraints.rs gives the pinned version whenever the
changed table is the capture's own. Only `note_for_constraints` asks whether a subquery reads a table, and only of the table that is changed.
"""

import lab

SET_UP = """CREATE TABLE plans (plan integer PRIMARY KEY); CREATE TABLE customers (plan integer REFERENCES plans);
INSERT INTO plans VALUES (1); INSERT INTO customers VALUES (1);
CREATE CAPTURE heads AS SELECT plan, count(*) FROM customers GROUP BY plan ALLOW (ALL)"""
QUESTION = "WHAT IF (UPDATE customers SET plan = (SELECT max(plan) FROM plans)) TABLE heads"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, SET_UP)
    assert lab.run(db, QUESTION) == [(1, 1)], "the control fails"
    lab.must(db, "INSERT INTO plans VALUES (2)")
    print(answer := lab.run(db, QUESTION))
lab.verdict(answer not in ([(2, 1)], [(1, 1)]), "a key that was read from the parent is not found there")

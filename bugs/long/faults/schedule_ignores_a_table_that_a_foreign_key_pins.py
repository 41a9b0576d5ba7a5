"""A capture with REFRESH EVERY '1 second' stays stale for good once a table that a foreign key joins to its own is written.

Promises: 40 and 110. It has no `refresh_error`. Its scenarios go on being held to the old rows: moving customers to a plan that was
added long ago gets 23503, until somebody writes to the capture's own table or refreshes it by hand.
Cause: the schedule (session/src/upkeep.rs, `is_due`) looks only at `origin.tables`, while `stale` also goes by `origin.constraints.linked`.
"""

import time
import lab

SET_UP = """CREATE TABLE plans (plan integer PRIMARY KEY); CREATE TABLE customers (plan integer REFERENCES plans);
INSERT INTO plans VALUES (1); INSERT INTO customers VALUES (1);
CREATE CAPTURE heads AS SELECT plan, count(*) FROM customers GROUP BY plan ALLOW (ALL); ALTER CAPTURE heads REFRESH EVERY '1 second'"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, SET_UP)

    def catches_up(write, plan):
        lab.must(db, write)
        end = time.time() + 30
        while (state := lab.must(db, "SELECT stale, refresh_error FROM whatif.captures")) != [
            (False, None)
        ] and time.time() < end:
            time.sleep(0.2)
        answer = lab.run(db, f"WHAT IF (UPDATE customers SET plan = {plan}) TABLE heads")
        print(f"{write}\n  stale and refresh_error: {state}, {answer}")
        return answer == [(plan, 2)] and state == [(False, None)]

    assert catches_up("INSERT INTO plans VALUES (2); INSERT INTO customers VALUES (1)", 2), "the control fails"
    shows = not catches_up("INSERT INTO plans VALUES (3)", 3)
lab.verdict(shows, "a scheduled capture stays stale")

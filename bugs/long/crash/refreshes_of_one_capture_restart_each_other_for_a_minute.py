"""Eight refreshes of one capture, which takes about three seconds, go over a minute without a reply on an idle node.

Promise: 55. No statement on a healthy node goes 60 s without a reply. This is the open bug "a refresh can go a minute without a reply", without any fault.
What happens: eight refreshes of eight such captures at once take 9 s, or 25 s on one core. Of one capture the last takes 68 s, and two get 40001; on one core
four have no reply after 75 s. All run to their end, one commits, and the others begin again from nothing.
Cause: `Intent::Refresh` in capture/src/commit.rs finds out only at the commit (`still`) that another has come first, and `run_in_transaction` in
session/src/session.rs starts it again, even if that other read a later snapshot than this statement needs. Nothing makes them queue or join.
A fault only starts it: refreshes that have waited for the same lost node all go on together.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
import lab

CLIENTS, ONE_S = 8, 3
# A total over all rows: so a refresh starts afresh once the table has changed.
QUERY = "SELECT id % 100, max(md5(repeat(id::text, 100))) FROM calls WHERE seconds > (SELECT avg(seconds) FROM calls) GROUP BY 1"


def refresh(name):
    return lab.timed(lab.run, cluster.connect(), f"SET statement_timeout = '75s'; REFRESH CAPTURE {name}")


def at_once(names):
    with ThreadPoolExecutor(CLIENTS) as pool:
        outcomes = sorted(pool.map(refresh, names), key=lambda outcome: outcome[1])
    print(*(f"  {seconds:5.1f} s {outcome}" for outcome, seconds in outcomes), sep="\n")
    return all(not lab.failed(outcome) and seconds < 60 for outcome, seconds in outcomes)


def keep_inserting(db):
    while True:
        lab.run(db, "INSERT INTO calls SELECT 0, 200"), time.sleep(0.5)


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE calls AS SELECT i AS id, i % 300 AS seconds FROM generate_series(1, 300000) i")
    create = f"CREATE OR REPLACE CAPTURE c0 AS {QUERY} ALLOW (SET $unused integer DEFAULT 0)"
    rows = int(300000 * ONE_S / lab.timed(lab.must, db, create)[1])
    lab.must(db, f"INSERT INTO calls SELECT i, i % 300 FROM generate_series(300001, {rows}) i"), lab.must(db, create)
    for i in range(1, CLIENTS):
        lab.must(db, f"CREATE CAPTURE c{i} CLONE c0")
    threading.Thread(target=keep_inserting, args=(cluster.connect(),), daemon=True).start()
    time.sleep(1)
    print("each its own capture:")
    assert at_once(f"c{i}" for i in range(CLIENTS)), "the control fails"
    print("all the same:")
    shows = not at_once(["c0"] * CLIENTS)
lab.verdict(shows, "refreshes of one capture restart each other for a minute")

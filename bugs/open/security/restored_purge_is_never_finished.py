"""A backup that falls inside a PURGE restores a capture that keeps the erased customer for good, and has lost its pinned tables.

Promise: docs/sql.md, Erasing a customer: if a purge takes effect without its client, the captures are refreshed all the same.
docs/recovery.md: a backup has "captures with the versions that they pin".
What happens: in the restored cluster the purge has taken effect, whatif.pending is empty, and nothing refreshes the capture. It is marked
unpurged, still counts the customer, and gives WI001 for each undeclared scenario. Neither BACKUP nor RESTORE says so.
Cause: what is left of a purge is known only by its running writes (crates/session/src/purge/unattended.rs), which no backup has.
"""
import time
from concurrent.futures import ThreadPoolExecutor
import lab
import s3

store = s3.Store()
FLAGS, STATE = ["--memory-mib", "768"], "SELECT count(*) FROM whatif.captures WHERE unpurged"


def restored(archive):
    with lab.Cluster(flags=FLAGS) as new:
        lab.must(new.connect(), f"RESTORE FROM 's3://bucket/{archive}'")
        end = time.time() + 20
        while new.sql(0, STATE) != [(0,)] and time.time() < end: time.sleep(0.5)
        got = [new.sql(0, text) for text in ("TABLE bill_29", "WHAT IF (DELETE FROM calls) SELECT * FROM bill_29")]
        print(archive, got, "unpurged:", new.sql(0, STATE), "pending:", new.sql(0, "SELECT * FROM whatif.pending"))
        return got == [[(8, 20)], []]


with lab.Cluster(flags=FLAGS) as old, ThreadPoolExecutor() as pool:
    sql, other = old.connect(), old.connect()
    lab.must(sql, "CREATE TABLE calls (customer int, amount int); INSERT INTO calls VALUES (7, 10), (8, 20)")
    for n in range(30): lab.must(sql, f"CREATE CAPTURE bill_{n:02} AS SELECT customer, sum(amount) FROM calls GROUP BY 1")
    lab.must(sql, "DELETE FROM calls WHERE customer = 7")
    purge = pool.submit(lab.must, sql, "PURGE TABLE calls")
    while lab.run(other, STATE) == [(0,)]: assert not purge.done(), "the purge was too quick"
    lab.must(other, "BACKUP TO 's3://bucket/during'"), purge.result()
    lab.must(other, "BACKUP TO 's3://bucket/after'")
assert restored("after"), "the control fails"
lab.verdict(not restored("during"), "a purge that has taken effect is never finished")

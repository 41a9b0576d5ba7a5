"""A PURGE that gets 40003 takes effect in part if its node is then stopped: its captures keep the deleted rows.

Promise (docs/sql.md, Errors): after `40003` "the system views will tell, once the table is not `pending`". A purge in part is `WI004`.

What happens: two of five nodes are lost while tables are purged. Some statements get 40003, and their node is restarted. When the two
return, the commits take effect, and `whatif.tables` shows new versions. No capture is refreshed until the client purges again.

Cause: only the process that made the commit knows that it is to do the rest (crates/session/src/purge.rs).
"""
import signal, threading, time
import psycopg
from lab import *

TABLES = [f"t{number}" for number in range(12)]


def purge_until_refused(cluster, table, node, errors):
    with cluster.connect(node) as db:
        try:
            while True: db.execute(f"PURGE TABLE {table}")
        except psycopg.Error as error: errors[table] = error


with Cluster(n=5, flags=["--memory-mib", "512", "--unreachable-timeout-s", "4"]) as c:
    c.whole()
    for table in TABLES:
        must(c.connect(), f"CREATE TABLE {table} AS SELECT 1 AS n; CREATE CAPTURE of_{table} AS SELECT sum(n) FROM {table}")
    for attempt in range(3):  # the nodes must be lost in the milliseconds of some commit
        errors = {}
        writers = [threading.Thread(target=purge_until_refused, args=(c, table, 0, errors)) for table in TABLES]
        for writer in writers: writer.start()
        time.sleep(2), c.kill(3, 4, sig=signal.SIGSTOP), c.kill(3, 4)
        for writer in writers: writer.join()
        c.kill(0), c.start(0, 3, 4), c.wait(0, 3, 4), c.whole(), time.sleep(8)
        unpurged = [name for name, in must(c.connect(), "SELECT name FROM whatif.captures WHERE unpurged")]
        doubted = [table for table, error in errors.items() if error.sqlstate == "40003"]
        half_done = [table for table in doubted if f"of_{table}" in unpurged]
        print(f"attempt {attempt + 1}: {len(doubted)} purges got 40003, and {len(half_done)} of them stay half done")
        if half_done: break
verdict(bool(half_done), "a PURGE that got 40003 stays half done once its node has been stopped")

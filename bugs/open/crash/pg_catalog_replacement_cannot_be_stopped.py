"""`regexp_replace` and `SIMILAR TO` in a query on pg_catalog outlast its timeout.

Promise (docs/operating.md): a cancel request or `statement_timeout` stops a statement on every node.

What happens: with a timeout of 0.4 s, each of these computes for many seconds.

Cause: both are DataFusion's, which takes a whole batch without a checkpoint (server/src/pg_catalog/patterns.rs has neither).
"""
import threading
from lab import *

NAMES = "a.typname || b.typname"
QUERIES = [f"SELECT count(regexp_replace('{'a' * 2000}' || {NAMES}, '(.{{1,100}}){{1,50}}c$', '')) FROM pg_type a, pg_type b",
           f"SELECT count(*) FROM pg_type a, pg_type b WHERE '{'ab' * 10000}' || {NAMES} SIMILAR TO '.*{'a.' * 2000}c.*'"]

with Cluster() as c:
    c.sql(0, "SELECT 1 FROM pg_type")
    clients = [threading.Thread(target=c.sql, args=[0, f"SET statement_timeout = 400; {query}"], daemon=True) for query in QUERIES]
    for client in clients: client.start()
    time.sleep(3)
    running = sum(client.is_alive() for client in clients)
verdict(running, f"{running} of {len(QUERIES)} queries still ran after 3 s")

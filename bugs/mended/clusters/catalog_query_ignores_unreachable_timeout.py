"""A query on pg_catalog that waits for the cluster gets 57014 after 20 s, or WI002 after 10 s, though the session's `unreachable_timeout` is longer.

Promise (promises/list.md, P44): `WI002` comes only after `unreachable_timeout`, which is how long a statement waits for the catalog.

Cause: in `Conversation::catalog_query` the 20 s that bound the query's work begin before it asks the catalog what there is. So an outage,
or a pause of its own node, uses them up. And users are read and written with the node's timeout, not the session's.
"""
from concurrent.futures import ThreadPoolExecutor
from lab import *

LEASE_S, OUTAGE_S = 8, 23
UNDER_LEASE = ["SELECT rolname FROM pg_roles", "CREATE USER ann PASSWORD 'long enough a secret'"]
AFTER_LEASE = ["SELECT relname FROM pg_class WHERE relname = 't'", "SELECT current_user", "SELECT * FROM t"]
AFTER_LEASE += [ANALYSTS := "SELECT a FROM t"]  # whose rights are looked up first

with Cluster(n=3) as c, ThreadPoolExecutor(len(UNDER_LEASE + AFTER_LEASE)) as pool:
    sessions = {text: c.connect(0) for text in UNDER_LEASE + AFTER_LEASE}
    must(c.connect(0), "CREATE TABLE t (a integer) DISTRIBUTED REPLICATED; CREATE USER bob PASSWORD 'long enough a secret'")
    must(c.connect(0), "GRANT SELECT ON t TO bob")
    sessions[ANALYSTS] = c.connect(0, user="bob", password="long enough a secret")
    for session in sessions.values(): must(session, "SET unreachable_timeout = '120s'"), must(session, "SELECT rolname FROM pg_roles")
    c.kill(1, 2, sig=signal.SIGSTOP)
    sent = {}
    for texts, wait_s in (UNDER_LEASE, LEASE_S), (AFTER_LEASE, OUTAGE_S):
        sent |= {text: pool.submit(timed, run, sessions[text], text) for text in texts}
        time.sleep(wait_s)
    c.kill(1, 2, sig=signal.SIGCONT)
    outcomes = {text: pending.result() for text, pending in sent.items()}
for text, (outcome, seconds) in outcomes.items(): print(f"{text}: {outcome}, after {seconds} s")
verdict(any(failed(outcome) for outcome, _ in outcomes.values()), "a statement gives up before its session's unreachable_timeout")

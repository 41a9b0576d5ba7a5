"""Over TLS, every cancel by libpq 17 or later ends in an error for the client, though the statement is stopped.

Promise: P66 and P87. psycopg works, and a cancel stops a statement.
What happens: psycopg's `cancel_safe()`, which it also calls on Ctrl-C, gives "cancellation failed: … SSL error: unexpected eof while reading".
A cluster's nodes offer TLS, and libpq takes it by default. PostgreSQL ends the TLS session before it closes the socket.
Cause: crates/server/src/wire/startup.rs, `negotiate`: after a cancel request the stream is dropped without a shutdown, so no close_notify is sent.
"""

import threading
import time
import psycopg
import lab

LONG = "SELECT count(*) FROM generate_series(1, 300000) a, generate_series(1, 300000) b WHERE (a + b) % 7 = 9"
assert psycopg.pq.version() >= 170000, "this needs a libpq that cancels over TLS"

with lab.Cluster(n=3, flags=["--memory-mib", "512"]) as cluster:

    def cancels(sslmode):
        sql = psycopg.connect(
            host="127.0.0.1", port=cluster.port, user="whatif", dbname="whatif", autocommit=True, sslmode=sslmode
        )
        lab.must(sql, "SET statement_timeout = '20s'")
        outcome, complaint = [], None
        asking = threading.Thread(target=lambda: outcome.append(lab.run(sql, LONG)))
        asking.start(), time.sleep(1)
        try:
            sql.cancel_safe()
        except psycopg.Error as error:
            complaint = error
        asking.join()
        print(f"sslmode={sslmode}: {outcome[0]}; the cancel says: {complaint}")
        return "user request" in outcome[0] and not complaint

    assert cancels("disable"), "the control fails"
    shows = not cancels("require")
lab.verdict(shows, "a cancel over TLS is reported to have failed")

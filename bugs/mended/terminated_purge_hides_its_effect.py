"""A `PURGE` whose session is terminated while it refreshes its captures gets `57P01`, though its first half is committed.

Promise (promises/list.md, P26): after any error but `40003` and `WI004` a write has no effect.

Cause: the end of the session took the place of every error but `40003`.
"""
from lab import *

RERUN = "WHAT IF (UPDATE t SET v = 1) SELECT sum(v) FROM c"

with Cluster() as c:
    admin, purger = c.connect(), c.connect()
    must(admin, "CREATE TABLE t AS SELECT i AS id, i % 101 AS v FROM generate_series(1, 1000000) i")
    must(admin, "CREATE CAPTURE c AS SELECT id, sum(v) AS v FROM t GROUP BY 1 ALLOW (DELETE FROM t)")
    must(admin, "DELETE FROM t WHERE id = 7")
    ((pid,),) = must(purger, "SELECT pg_backend_pid()")
    # The notice says that a capture is being refreshed.
    purger.add_notice_handler(lambda _: must(admin, f"SELECT pg_terminate_backend({pid})"))
    outcome, after = run(purger, "PURGE TABLE t"), run(admin, RERUN)
verdict(failed(after) and not outcome.startswith(("ERROR WI004", "ERROR 40003")), f"{outcome}, and then {after}")

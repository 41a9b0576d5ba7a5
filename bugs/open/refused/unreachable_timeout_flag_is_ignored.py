"""`--unreachable-timeout-s` does not change how long a statement waits.

Promise (`whatif node --help`): "How long a statement waits for a shard or the catalog before it is refused".
Every session begins with the 10 s of statement/src/settings.rs, and `Session::dataflow` puts that in the flag's place.
"""
from lab import *

with Cluster(n=3, flags=["--unreachable-timeout-s", "40"]) as c:
    session = c.connect(0)
    must(session, "CREATE TABLE t (a integer); INSERT INTO t VALUES (1)")
    print("SHOW gives", shown := run(session, "SHOW unreachable_timeout"))
    c.kill(1, 2), time.sleep(8)
    outcome, seconds = timed(run, session, "SELECT * FROM t")
    print(seconds, "s:", outcome)
verdict("WI002" in str(outcome) and seconds < 39, "a statement is refused before the flag's 40 s")

"""In a session with a time zone, as JDBC's always has, a capture that was just made is nine hours old, or lies in the future.

Promise: 41 and 141. `whatif.captures` tells the truth, and the session's zone decides how instants are shown and converted.
What happens: in Tokyo `now() - captured_at` is 9 hours. In Los Angeles, a row written after the capture has `written_at < captured_at`, and so seems to be in it.
`last_rerun_at` is as wrong, and `SHOW BACKUPS` has `taken_at` likewise, after which docs/recovery.md tells the operator to load again.
Cause: these columns are a `timestamp` that holds UTC's clock (crates/session/src/views.rs; crates/load/src/backup/mod.rs). That was right only while every session was in UTC.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE TABLE calls (fee integer, written_at timestamptz)")
    lab.must(sql, "CREATE CAPTURE total AS SELECT sum(fee) FROM calls ALLOW (UPDATE calls SET fee)")
    (
        lab.must(sql, "WHAT IF (INSERT INTO calls VALUES (1)) TABLE total"),
        lab.must(sql, "INSERT INTO calls VALUES (5, now())"),
    )

    def is_right(zone):
        lab.must(sql, f"SET TIME ZONE '{zone}'")
        ages = lab.must(sql, "SELECT now() - captured_at FROM whatif.captures") + lab.must(
            sql, "SELECT now() - last_rerun_at FROM whatif.reruns"
        )
        later = lab.must(sql, "SELECT count(*) FROM calls WHERE written_at > (SELECT captured_at FROM whatif.captures)")
        print(
            f"{zone}: the capture and its rerun are {[round(age.total_seconds()) for (age,) in ages]} s old; rows written since: {later}"
        )
        return later == [(1,)] and all(0 <= age.total_seconds() < 600 for (age,) in ages)

    assert is_right("UTC"), "the control fails"
    shows = not all([is_right("Asia/Tokyo"), is_right("America/Los_Angeles")])
lab.verdict(shows, "a capture's age is off by the session's offset")

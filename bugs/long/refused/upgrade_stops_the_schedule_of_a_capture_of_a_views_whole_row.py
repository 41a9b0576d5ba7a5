"""The upgrade from 0.6 stops the schedule of a capture over a view of to_jsonb(t), if a column of t was renamed before the capture was made.

What happens: nobody has changed the view, yet each refresh fails with "a view that it reads has changed". The capture has no `reason`, which is what
CHANGELOG.md tells the operator to look for. With the program before b54fca19 the schedule goes on, and so does that of a capture made by the new one after a later rename.
Promise: P40. A capture with REFRESH EVERY refreshes itself.
Cause: `has_its_views` (crates/capture/src/meaning.rs) compares 0.6's text, with the former key, to the view's row of today. `with_rows_narrowed_to` undoes only added columns.
Control: no rename.
"""

import os
import signal
import sys
import time
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of version 0.6")

cluster = lab.Cluster(flags=["--memory-mib", "512"])
cluster.program[0] = EARLIER
with cluster:
    with cluster.connect() as sql:
        for t in "plain", "renamed":
            lab.must(sql, f"CREATE TABLE {t} (k, a) AS VALUES (1, 1); CREATE VIEW {t}_docs AS SELECT to_jsonb(t)::text AS doc FROM {t} t")
            if t == "renamed":
                lab.must(sql, "ALTER TABLE renamed RENAME a TO b")
            lab.must(sql, f"CREATE CAPTURE of_{t} AS TABLE {t}_docs"), lab.must(sql, f"ALTER CAPTURE of_{t} REFRESH EVERY '1 second'")
    cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    sql = cluster.connect()

    def follows(t):
        lab.must(sql, f"INSERT INTO {t} VALUES (2, 2)")
        end = time.time() + 15
        while (rows := len(lab.must(sql, f"TABLE of_{t}"))) < 2 and time.time() < end:
            time.sleep(0.3)
        print(t, rows, "rows", lab.must(sql, f"SELECT reason, refresh_error FROM whatif.captures WHERE name = 'of_{t}'"))
        return rows == 2

    assert follows("plain"), "the control fails"
    shows = not follows("renamed")
lab.verdict(shows, "the upgrade stops a schedule")

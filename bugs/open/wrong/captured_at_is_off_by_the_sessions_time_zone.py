"""In a session that is not in UTC, a capture or a backup of a moment ago is hours old, or in the future.

Promise: P41 and P141 (the zone decides how an instant is shown and converted), and step 5 of the drill in docs/recovery.md: "Load again what came after `taken_at`".
What happens: in New York `now() - captured_at` is minus five hours, so an alert on a capture's age stays quiet. `WHERE loaded_at > taken_at` misses five hours of rows.
JDBC sends its zone unasked, so such a query was right under 0.5. No document says that these columns are in UTC.
Cause: `captured_at` (and the `last` of `whatif.reruns`) and `taken_at` (`listed_fields` in crates/load/src/backup/mod.rs) are instants in UTC, typed `timestamp`.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "512", "--backup-folder", lab.LAB]) as cluster:
    sql = cluster.connect()
    for statement in "CREATE TABLE t AS SELECT 1 AS a", "CREATE CAPTURE c AS TABLE t", f"BACKUP TO '{lab.LAB}/archive'":
        lab.must(sql, statement)

    def hours_old(zone):
        lab.must(sql, f"SET TIME ZONE '{zone}'")
        taken_at = lab.must(sql, f"SHOW BACKUPS IN '{lab.LAB}/archive'")[0][1]
        [ages] = lab.must(sql, f"SELECT now() - captured_at, now() - timestamptz '{taken_at}' FROM whatif.captures")
        print(zone, hours := [round(age.total_seconds() / 3600) for age in ages])
        return hours

    assert hours_old("UTC") == [0, 0], "the control fails"
    shows = hours_old("America/New_York") != [0, 0]
lab.verdict(shows, "`captured_at` and `taken_at` are taken for local times")

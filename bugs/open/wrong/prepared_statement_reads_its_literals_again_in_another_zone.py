"""A prepared statement's timestamptz literal moves with each SET TIME ZONE. In PostgreSQL it keeps the instant that it had when the statement was prepared.

Promise: 88. Prepared statements are PostgreSQL's.
What happens: `WHERE started >= '2026-04-01'` is prepared in UTC. After SET TIME ZONE 'Asia/Tokyo' it counts a call of 31 March, 20:00 UTC, and PostgreSQL does not.
PostgreSQL too reads it again after DDL on the table, so few can rely on it.
Cause: crates/server/src/wire/extended.rs keeps a prepared statement as text, without the zone and DateStyle of its Parse, and binds it at each run.
"""

import lab

TABLE = "CREATE TABLE calls (started timestamptz); INSERT INTO calls VALUES ('2026-03-31 20:00+00')"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLE), lab.must(oracle, TABLE)

    def counted(connection, zone):
        lab.must(connection, "DEALLOCATE ALL; SET TIME ZONE 'UTC'")
        connection.pgconn.prepare(b"april", b"SELECT count(*) FROM calls WHERE started >= '2026-04-01'")
        lab.must(connection, f"SET TIME ZONE '{zone}'")
        return connection.pgconn.exec_prepared(b"april", []).get_value(0, 0)

    def is_right(zone):
        print(zone, ours := counted(sql, zone), "right", right := counted(oracle, zone))
        return ours == right

    assert is_right("UTC"), "the control fails"
    shows = not is_right("Asia/Tokyo")
lab.verdict(shows, "a prepared literal is read in the later zone")

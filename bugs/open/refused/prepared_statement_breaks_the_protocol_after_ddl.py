"""A prepared statement whose table has gained or lost a column gets `08P01`, a protocol violation, if its client names a format for each column.

Promise (docs/sql.md): "PostgreSQL's codes are used where it has one." PostgreSQL gives `0A000`, "cached plan must not change result
type". That is the error on which JDBC, asyncpg and pgx prepare again, and they all name a format for each column.

Cause: `Formats::check_count` (crates/server/src/wire/rows.rs) meets the new columns before `check_unchanged` (wire/extended.rs) does.
"""
from lab import Cluster, LAB, postgres, verdict
from wire import Refused, Wire


def outcome(connection):
    connection.query("CREATE TABLE t (a integer, b integer); INSERT INTO t VALUES (1, 2)")
    list(connection.execute("SELECT * FROM t", [])), connection.sync()
    connection.query("ALTER TABLE t ADD COLUMN c integer")
    try: return list(connection.execute("SELECT * FROM t", []))
    except Refused as refusal: return refusal.code, refusal.message


with Cluster() as c, postgres():
    ours, right = outcome(Wire(c.port)), outcome(Wire(f"{LAB}/postgres/.s.PGSQL.5432", "oracle", "postgres"))
print("we give:", ours, "\nright:  ", right)
verdict(ours != right, "a prepared statement gets a protocol violation after its table has changed")

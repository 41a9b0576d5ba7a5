"""A new table's column lacks the scale of a constant `CASE` that stands in a grouped subquery that is filtered, or in a limited `WITH` query.

Promise (promises/list.md, P10 and P30): statements, `CREATE TABLE AS` and views are PostgreSQL's.
"""
from lab import *

FOLDED = "SELECT CASE WHEN true THEN fee END AS fee FROM t"


def stored(connection):
    must(connection, "CREATE TABLE t (fee numeric(6,2))")
    must(connection, f"CREATE TABLE u AS SELECT fee FROM ({FOLDED} GROUP BY 1) q WHERE fee > 0")
    must(connection, f"CREATE TABLE v AS WITH w AS ({FOLDED} LIMIT 1) TABLE w")
    must(connection, f"CREATE TABLE w AS WITH w AS ({FOLDED} LIMIT ALL) TABLE w")
    must(connection, "CREATE TABLE x AS SELECT CASE WHEN 'a' IN ('a'::text, fee::text) THEN fee END FROM t")
    # This one has a scale here alone.
    must(connection, "CREATE TABLE y AS SELECT (SELECT CASE WHEN 1 IN (1, fee) THEN CASE WHEN true THEN fee END END) FROM t LIMIT 1")
    return [must(connection, f"INSERT INTO {table} VALUES (1.2345); TABLE {table}") for table in "uvwxy"]


with Cluster() as c, postgres() as oracle: got, right = stored(c.connect()), stored(oracle)
verdict(got != right, f"we store {got}, PostgreSQL {right}")

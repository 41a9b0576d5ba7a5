"""The argument is the address of a PostgreSQL."""

import os
import sys

import psycopg
from checks import check, expect, expect_doubled, report

db = psycopg.connect(sys.argv[1], autocommit=True)
db.execute(
    """CREATE EXTENSION postgres_fdw;
    CREATE SERVER whatif FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{PGHOST}', port '{PGPORT}', dbname 'whatif');
    CREATE USER MAPPING FOR CURRENT_USER SERVER whatif OPTIONS (user 'whatif');
    CREATE SCHEMA autumn""".format(**os.environ)
)


@check
def scenario():
    """imports a named scenario's schema, and reads it"""
    db.execute("IMPORT FOREIGN SCHEMA autumn FROM SERVER whatif INTO autumn")
    expect_doubled(db.execute("TABLE autumn.revenue"))


@check
def pushing_down():
    """pushes joins and aggregates down"""
    db.execute("IMPORT FOREIGN SCHEMA public LIMIT TO (calls, plans) FROM SERVER whatif INTO public")
    joined = "SELECT plan_id, sum(seconds) FROM calls JOIN plans USING (plan_id) WHERE rate < 1 GROUP BY 1 ORDER BY 1"
    expect(db.execute(joined).fetchall(), [(1, 150), (2, 10)])
    each = "SELECT (SELECT count(*) FROM calls WHERE plan_id = n) FROM generate_series(1, 3) n"
    expect(db.execute(each).fetchall(), [(2,), (1,), (0,)])
    db.execute("ANALYZE calls")


@check
def write():
    """inserts and updates"""
    db.execute("INSERT INTO plans VALUES (3, 'Max', 0.5); UPDATE plans SET rate = 1 WHERE plan_id = 3")
    expect(db.execute("SELECT rate FROM plans WHERE plan_id = 3").fetchall(), [(1,)])


report("postgres_fdw", client_version=db.info.server_version // 10000)

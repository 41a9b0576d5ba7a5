from pathlib import Path

import duckdb
import duckdb_extension_postgres_scanner
from checks import DOUBLED, URL, check, expect, expect_doubled, run_checks

db = duckdb.connect(config={"autoinstall_known_extensions": False})
[extension] = Path(duckdb_extension_postgres_scanner.__file__).parent.rglob("*.duckdb_extension")
db.execute(f"LOAD '{extension}'; ATTACH '{URL}' AS remote (TYPE postgres)")


@check
def scenario():
    """attaches, and reads a named scenario and a `WHAT IF`"""
    expect_doubled(db.sql("FROM remote.autumn.revenue").fetchall())
    expect_doubled(db.sql("FROM postgres_query('remote', $$SELECT * FROM (" + DOUBLED + ") answer$$)").fetchall())


@check
def filters():
    """pushes filters down"""
    expect(db.sql("SELECT sum(seconds) FROM remote.calls WHERE started_at >= '2026-01-06'").fetchall(), [(60,)])
    expect(db.sql("SELECT plan_id FROM remote.plans WHERE name = 'Plus'").fetchall(), [(2,)])
    expect(db.sql("SELECT count(*) FROM remote.plans").fetchall(), [(2,)])


@check
def write():
    """creates and fills a table, which is so large that it is then read by several ranges of pages"""
    db.execute("CREATE TABLE remote.sheet AS SELECT range AS id, range * 0.5 AS price, 'x' AS word FROM range(1000000)")
    expect(db.sql("SELECT count(*), max(price) FROM remote.sheet").fetchall(), [(1000000, 499999.5)])


run_checks()

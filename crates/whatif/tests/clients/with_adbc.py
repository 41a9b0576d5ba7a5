import datetime

import adbc_driver_postgresql.dbapi
import pyarrow
from checks import DOUBLED, URL, check, expect, expect_doubled, run_checks

db = adbc_driver_postgresql.dbapi.connect(URL)


def rows(sql, parameters=None):
    with db.cursor() as cursor:
        cursor.execute(sql, parameters)
        return [tuple(row.values()) for row in cursor.fetch_arrow_table().to_pylist()]


@check
def scenario():
    """reads a scenario into Arrow, also with parameters"""
    expect_doubled(rows(DOUBLED))
    expect_doubled(rows("WHAT IF (UPDATE plans SET rate = rate * $1) SELECT * FROM revenue", (2,)))


@check
def metadata():
    """lists tables and columns"""
    expect(db.adbc_get_table_schema("calls").names, ["plan_id", "started_at", "seconds"])
    [catalog] = db.adbc_get_objects(catalog_filter="whatif", db_schema_filter="public").read_all().to_pylist()
    tables = {table["table_name"]: table for table in catalog["catalog_db_schemas"][0]["db_schema_tables"]}
    expect([column["column_name"] for column in tables["revenue"]["table_columns"]], ["name", "revenue"])


@check
def ingest():
    """loads an Arrow table by binary `COPY`"""
    sheet = {"id": [1, None], "word": ["é", None], "price": [0.5, None], "day": [datetime.date(2026, 1, 5), None]}
    with db.cursor() as cursor:
        expect(cursor.adbc_ingest("sheet", pyarrow.table(sheet)), 2)
    db.commit()
    expect(rows("SELECT * FROM sheet ORDER BY id"), list(zip(*sheet.values(), strict=True)))


run_checks()

from decimal import Decimal

import pandas
import sqlalchemy
from checks import DOUBLED, URL, check, expect, expect_doubled, report

engine = sqlalchemy.create_engine(URL)


@check
def scenario():
    """reads a scenario, also with parameters"""
    expect_doubled(pandas.read_sql(DOUBLED, engine).values)
    scenario = sqlalchemy.text("WHAT IF (UPDATE plans SET rate = rate * :factor) SELECT * FROM revenue")
    expect_doubled(pandas.read_sql(scenario, engine, params={"factor": Decimal("2")}, coerce_float=False).values)


@check
def by_name():
    """reads a capture by its name"""
    expect(list(pandas.read_sql("revenue", engine).name), ["Basic", "Plus"])
    expect_doubled(pandas.read_sql_table("revenue", engine, schema="autumn").values)


@check
def write():
    """writes, replaces and appends with the defaults of `to_sql`"""
    days = pandas.to_datetime(["2026-01-05 10:00", None])
    frame = pandas.DataFrame({"Plan": ["Basic", None], "factor": [0.5, None], "on": [True, False], "since": days})
    for if_exists in ("fail", "replace", "append"):
        frame.to_sql("sheet", engine, if_exists=if_exists)
    read = pandas.read_sql_table("sheet", engine, index_col="index").sort_index().iloc[::2]
    pandas.testing.assert_frame_equal(read, frame, check_names=False, check_dtype=False, check_index_type=False)


report("pandas", "pandas")

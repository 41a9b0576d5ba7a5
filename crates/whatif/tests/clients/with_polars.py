import polars
from checks import DOUBLED, URL, check, expect, expect_doubled, run_checks


@check
def scenario():
    """reads a scenario through connectorx and through ADBC"""
    expect_doubled(polars.read_database_uri("SELECT * FROM autumn.revenue", URL).rows())
    expect_doubled(polars.read_database_uri(DOUBLED, URL, engine="adbc").rows())


@check
def partitions():
    """reads a table in partitions"""
    frame = polars.read_database_uri("SELECT * FROM calls", URL, partition_on="seconds", partition_num=3)
    expect(sorted(frame["seconds"]), [10, 50, 100])


@check
def write():
    """writes and replaces a frame"""
    for factor in (3, 2):
        frame = polars.DataFrame({"plan_id": [1, 2], "factor": [factor, factor]})
        frame.write_database("factors", URL, engine="adbc", if_table_exists="replace")
    scenario = "UPDATE plans p SET rate = rate * f.factor FROM factors f WHERE f.plan_id = p.plan_id"
    expect_doubled(polars.read_database_uri(f"SELECT * FROM what_if('revenue', '{scenario}')", URL).rows())


run_checks()

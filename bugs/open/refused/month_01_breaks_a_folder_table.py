"""A folder table with month=10, 11 and 12 can no longer be read once month=01 arrives.

Promise: docs/lakes.md: "The table has the columns that the lake had when it was created", folders such as month=3 give their values
as COPY reads them, and 55000 is for a column that the lake has given another type.
What happens: the table is attached in December, and `month` is a bigint. January's folder is month=01, which COPY reads into a
bigint as 1. But every query, view and refresh that reads `month` gets 55000, and with a view REFRESH COLUMNS gets 2BP01.
It also happens the other way round, when the last month with a zero expires.
Cause: add_columns_of_folders in crates/lake/src/formats/folder.rs guesses the type anew from each listing, without the table's.
"""
import os
import pyarrow as pa
import pyarrow.parquet as pq
import lab


def in_january(sql, table, january):
    def add(folder):
        os.makedirs(folder := f"{lab.LAB}/lake/{table}/{folder}")
        pq.write_table(pa.table({"amount": [5]}), f"{folder}/a.parquet")

    for month in 10, 11, 12: add(f"year=2026/month={month}")
    lab.must(sql, f"CREATE EXTERNAL TABLE {table} STORED AS parquet LOCATION '{lab.LAB}/lake/{table}'")
    add(f"year=2027/month={january}")
    print(january, got := lab.run(sql, f"SELECT month::int, sum(amount) FROM {table} GROUP BY 1 ORDER BY 1"))
    return got == [(1, 5), (10, 5), (11, 5), (12, 5)]


os.makedirs(f"{lab.LAB}/lake")
with lab.Cluster(flags=["--import-folder", f"{lab.LAB}/lake", "--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    assert in_january(sql, "control", "1"), "the control fails"
    shows = not in_january(sql, "bills", "01")
lab.verdict(shows, "a folder with a leading zero makes its column unreadable")

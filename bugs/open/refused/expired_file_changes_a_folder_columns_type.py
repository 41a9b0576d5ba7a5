"""A column of a table over a folder cannot be read once the file with its widest type has gone.

Promise: docs/lakes.md: the table keeps its columns, and its snapshot is the files that are there.
What happens: 55000, though a bigint holds every value that is left.
Cause: `add_stored_columns` (lake/src/formats/folder.rs) finds the type from each listing, without the table's.
"""
import pathlib

import duckdb
import lab


def rows_without(gone):
    (folder := pathlib.Path(lab.LAB, gone)).mkdir()
    for ty in "int4", "int8":
        duckdb.sql(f"COPY (SELECT 60::{ty} AS seconds) TO '{folder}/{ty}.parquet'")
    lab.must(db, f"CREATE EXTERNAL TABLE without_{gone} STORED AS parquet LOCATION '{folder}'")
    (folder / f"{gone}.parquet").unlink()
    print(rows := lab.run(db, f"TABLE without_{gone}"))
    return rows


with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", lab.LAB]) as cluster:
    db = cluster.connect()
    assert rows_without("int4") == [(60,)], "the control fails"
    rows = rows_without("int8")
lab.verdict(rows != [(60,)], "removing a file makes a column unreadable")

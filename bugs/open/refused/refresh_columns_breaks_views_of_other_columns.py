"""REFRESH COLUMNS breaks every view of a table whose lake has dropped a column, though no view reads that column.

Promise: docs/lakes.md: views see REFRESH COLUMNS "as they see any ALTER TABLE". docs/sql.md: while a view exists, no column of
its tables can be dropped. So the view either goes on, or the statement is refused.
What happens: the view reads only `fee`, and still works after the lake drops `note`. REFRESH COLUMNS succeeds without a notice.
From then on the view gets 42703: it "names column "note" …, which is gone".
Cause: refresh_columns in crates/session/src/external.rs calls check_unused only for a changed type, and a view is probably bound to
all the columns of its tables.
"""
import os
import pyarrow as pa
import pyarrow.parquet as pq
import lab


def view_works(sql, table, later_columns):
    pq.write_table(pa.table({"fee": [10], "note": [0]}), file := f"{lab.LAB}/lake/{table}.parquet")
    lab.must(sql, f"CREATE EXTERNAL TABLE {table} STORED AS parquet LOCATION '{file}'; CREATE VIEW of_{table} AS SELECT fee FROM {table}")
    pq.write_table(pa.table({name: [10] for name in later_columns}), file)
    assert lab.must(sql, f"TABLE of_{table}") == [(10,)]
    print(later_columns, lab.run(sql, f"ALTER TABLE {table} REFRESH COLUMNS"), got := lab.run(sql, f"TABLE of_{table}"))
    return got == [(10,)]


os.makedirs(f"{lab.LAB}/lake")
with lab.Cluster(flags=["--import-folder", f"{lab.LAB}/lake", "--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    assert view_works(sql, "control", ["fee", "note", "rate"]), "the control fails"
    shows = not view_works(sql, "plans", ["fee", "rate"])
lab.verdict(shows, "a view is broken by the loss of a column that it does not read")

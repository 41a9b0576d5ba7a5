"""REFRESH COLUMNS breaks views that cannot read the dropped column, for a list of names or an `x.*` of something else.

Promise: docs/lakes.md: "A view that may read a dropped column gets 42703, and any other goes on."
What happens: 42703, the view "names column note", which it does not.
Cause: tables/src/views.rs, `Entry::does_without`: `has_column_list` and a qualified star count wherever they are.
"""
import os
import pyarrow as pa
import pyarrow.parquet as pq
import lab

VIEWS = ["SELECT fee * n AS x FROM plans, generate_series(1, 1) n",
         "SELECT fee * n AS x FROM plans, generate_series(1, 1) g (n)",
         "SELECT fee FROM plans JOIN (VALUES (10)) wanted (fee) USING (fee)",
         "WITH final AS (SELECT fee FROM plans) SELECT final.* FROM final"]
os.makedirs(folder := f"{lab.LAB}/lake")
with lab.Cluster(flags=["--import-folder", folder, "--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    pq.write_table(pa.table({"fee": [10], "note": [0]}), file := f"{folder}/plans.parquet")
    lab.must(db, f"CREATE EXTERNAL TABLE plans STORED AS parquet LOCATION '{file}'")
    for number, view in enumerate(VIEWS): lab.must(db, f"CREATE VIEW v{number} AS {view}")
    pq.write_table(pa.table({"fee": [10]}), file)
    lab.must(db, "ALTER TABLE plans REFRESH COLUMNS")
    print(got := [lab.run(db, f"TABLE v{number}") for number in range(len(VIEWS))])
assert got[0] == [(10,)], "the control fails"
lab.verdict(any(map(lab.failed, got)), "a view is broken by the loss of a column that it does not read")

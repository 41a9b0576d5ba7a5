"""A new column of a Delta table shows the values of a dropped one, whose name differs only by a hyphen for an underscore.

Promise: docs/lakes.md: Delta's columns go by name, or by either column mapping.
What happens: a feed once wrote "unit-price" and now writes "unit_price", so the table had both. The old one is dropped, under
column mapping by name. Delta has NULL for unit_price in the old rows. We give the dropped values, and sums count them.
The same happens beside a column that we leave out for its type, such as a binary one.
Cause: Columns::candidates in crates/lake/src/columns.rs falls back on the loose matching of names that is meant for plain folders.
"""
import json
import os
import pyarrow as pa
import pyarrow.parquet as pq
import lab


def prices(sql, table, old_name):
    os.makedirs(log := f"{lab.LAB}/lake/{table}/_delta_log")
    names = ["id", old_name, "unit_price"]

    def columns(*kept):
        mapping = lambda name: {"delta.columnMapping.id": names.index(name) + 1, "delta.columnMapping.physicalName": name}
        fields = [{"name": name, "type": "long", "nullable": True, "metadata": mapping(name)} for name in kept]
        return {"metaData": {"id": table, "format": {"provider": "parquet", "options": {}}, "partitionColumns": [],
                             "schemaString": json.dumps({"type": "struct", "fields": fields}),
                             "configuration": {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "3"}}}

    def add(name, rows):
        pq.write_table(pa.table(rows), file := f"{log}/../{name}")
        return {"add": {"path": name, "partitionValues": {}, "size": os.path.getsize(file), "modificationTime": 0, "dataChange": True}}

    first = [{"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}, columns(*names),
             add("old.parquet", {"id": [1], old_name: [999]}), add("new.parquet", {"id": [2], "unit_price": [5]})]
    for version, actions in enumerate([first, [columns("id", "unit_price")]]):
        with open(f"{log}/{version:020}.json", "w") as file: file.write("\n".join(map(json.dumps, actions)))
    lab.must(sql, f"CREATE EXTERNAL TABLE {table} STORED AS delta LOCATION '{lab.LAB}/lake/{table}'")
    print(old_name, got := lab.run(sql, f"SELECT id, unit_price FROM {table} ORDER BY 1"))
    return got


os.makedirs(f"{lab.LAB}/lake")
with lab.Cluster(flags=["--import-folder", f"{lab.LAB}/lake", "--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    assert prices(sql, "control", "old_price") == [(1, None), (2, 5)], "the control fails"
    shows = prices(sql, "items", "unit-price") != [(1, None), (2, 5)]
lab.verdict(shows, "a Delta column has another column's values")

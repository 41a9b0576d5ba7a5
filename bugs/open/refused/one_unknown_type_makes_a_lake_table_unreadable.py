"""One column of a type that the libraries lack makes a whole Delta table unreadable. Iceberg's half of this is mended.

Promise: docs/lakes.md: a column "whose type we lack … is left out with a notice", and what is not supported is "refused by name (0A000)".
What happens: an Iceberg table of format 3 gains a `geometry`, `geography` or `unknown` column. Every query gets 22P04, "data did not match any variant of untagged
enum TableMetadataEnum". A Delta table with one of Spark's vectors (`udt`) gets 0A000. A `variant` is left out, as promised. The schemas are edited by hand, by the specs.
Cause: State::in_file in crates/lake/src/formats/iceberg/mod.rs, and delta_kernel, decode the whole schema before any column can be left out.
"""
import json
import subprocess
from pathlib import Path
import lab

LAKES, LAKE = Path(lab.__file__).parent.parent / "target/lakes/bin/python", Path(lab.LAB, "lake")
WRITE = """
import sys, pyarrow as pa, deltalake
from pyiceberg.catalog.sql import SqlCatalog
catalog, rows = SqlCatalog("c", uri="sqlite:///:memory:"), pa.table({"n": [1]})
catalog.create_namespace("n")
catalog.create_table("n.t", rows.schema, sys.argv[1] + "/iceberg").append(rows)
deltalake.write_deltalake(sys.argv[1] + "/delta", rows)
"""
LAKE.mkdir(), subprocess.run([LAKES, "-c", WRITE, LAKE], check=True)


def iceberg(ty):
    last = max((LAKE / "iceberg/metadata").glob("*.metadata.json"))
    metadata = json.loads(last.read_text())
    id = metadata["last-column-id"] + 1
    fields = [metadata["schemas"][0]["fields"][0], {"id": id, "name": "more", "required": False, "type": ty}]
    metadata["schemas"].append({"type": "struct", "schema-id": id, "fields": fields})
    metadata |= {"format-version": 3, "next-row-id": 0, "last-column-id": id, "current-schema-id": id}
    last.with_name(f"{id:05}{last.name[5:]}").write_text(json.dumps(metadata))
    print(ty, got := lab.run(sql, "TABLE i"))
    return got == [(1,)]


def delta(ty):
    logs = sorted((LAKE / "delta/_delta_log").glob("*.json"))
    metadata = next(it["metaData"] for it in map(json.loads, logs[0].read_text().splitlines()) if "metaData" in it)
    schema = json.loads(metadata["schemaString"])
    schema["fields"].append({"name": "more", "type": ty, "nullable": True, "metadata": {}})
    logs[0].with_name(f"{len(logs):020}.json").write_text(json.dumps({"metaData": metadata | {"schemaString": json.dumps(schema)}}))
    print(str(ty)[:20], got := lab.run(sql, "TABLE d"))
    return got == [(1,)]


STRUCT = {"type": "struct", "fields": [{"name": "type", "type": "byte", "nullable": False, "metadata": {}}]}
with lab.Cluster(flags=["--memory-mib", "512", "--import-folder", str(LAKE)]) as cluster:
    sql = cluster.connect()
    for kind, place in ("iceberg", "iceberg/metadata/*.metadata.json"), ("delta", "delta"):
        lab.must(sql, f"CREATE EXTERNAL TABLE {kind[0]} STORED AS {kind} LOCATION '{LAKE / place}'")
    assert iceberg("variant") and delta(STRUCT), "the control fails"
    read = [iceberg("geometry"), delta({"type": "udt", "class": "org.apache.spark.ml.linalg.VectorUDT", "sqlType": STRUCT})]
lab.verdict(not all(read), "a column that should be left out makes the table unreadable")

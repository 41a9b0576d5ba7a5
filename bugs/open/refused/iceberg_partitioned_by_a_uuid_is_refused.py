"""An Iceberg table that is partitioned by a uuid column cannot be read.

Promise: docs/lakes.md: Iceberg's partitions may have "any transform", and uuid is a type that we have.
What happens: a table has a partition for each tenant. CREATE EXTERNAL TABLE gets 22P04, "Failure in conversion with avro".
The same file is read if the table has no partitions.
Cause: files_in in crates/lake/src/formats/iceberg/manifests.rs uses Manifest::parse_avro. Its Avro reader probably takes the
specification's `fixed` of 16 bytes for a string with a length.
"""
import subprocess
import uuid
from pathlib import Path
import lab

LAKES, TENANT = Path(lab.__file__).parent.parent / "target/lakes/bin/python", uuid.UUID("7b1f0c52-3d44-4e0a-9c1d-52aa0e6f9b13")
WRITE = """
import sys, pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile
from pyiceberg.typedef import Record
place, name, tenant = sys.argv[1], sys.argv[2], bytes.fromhex(sys.argv[3])
catalog = SqlCatalog("c", uri="sqlite:///:memory:")
catalog.create_namespace("n")
rows = pa.table({"amount": [10], "tenant": pa.array([tenant], pa.uuid())})
table = catalog.create_table("n.t", rows.schema, place)
table.append(rows)
if name == "partitioned":  # pyiceberg cannot group rows by a uuid, so it is told the file's partition
    old = next(iter(table.scan().plan_files())).file
    table.delete(), table.update_spec().add_identity("tenant").commit()
    same = {key: getattr(old, key) for key in ("content", "file_path", "file_format", "record_count", "file_size_in_bytes")}
    new = DataFile.from_args(partition=Record(tenant), **same)
    new.spec_id = table.spec().spec_id
    with table.transaction() as change, change.update_snapshot().fast_append() as append: append.append_data_file(new)
assert len(table.scan().to_arrow()) == 1
"""


def is_right(sql, table):
    subprocess.run([LAKES, "-c", WRITE, f"{lab.LAB}/lake/{table}", table, TENANT.hex], check=True)
    print(table, got := lab.run(sql, f"CREATE EXTERNAL TABLE {table} STORED AS iceberg LOCATION '{lab.LAB}/lake/{table}'; TABLE {table}"))
    return got == [(10, TENANT)]


Path(lab.LAB, "lake").mkdir()
with lab.Cluster(flags=["--import-folder", f"{lab.LAB}/lake", "--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    assert is_right(sql, "control"), "the control fails"
    shows = not is_right(sql, "partitioned")
lab.verdict(shows, "a table that is partitioned by a uuid is refused")

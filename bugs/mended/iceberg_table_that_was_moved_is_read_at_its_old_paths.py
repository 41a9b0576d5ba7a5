"""After an Iceberg table is moved to another folder, a node that has read it goes on reading the old files, and fails for good once they are deleted.

Promise: 145. A table with a CATALOG asks it in each transaction, and reuses no earlier answer.
What happens: the table is moved as `rewrite_table_path` and `register_table` do it: new paths, the same uuid and snapshot. The catalog names the
new metadata, and the node reads that. But every query gets 58P01 for the old file, also after DROP TABLE and CREATE, until a restart or the next commit.
Cause: crates/lake/src/formats/iceberg/mod.rs, `identity`, has no path in it, and crates/lake/src/lakes.rs, `read_in`, reuses a reading of the same identity.
"""

import io
import json
import lab
import pyarrow as pa
import pyarrow.parquet as pq
import s3


def avro(fields, row, **notes):
    """A file of one record. Its fields are (name, id, type), and a list for a type is a record."""

    def long(n):
        n, out = n << 1 ^ n >> 63, b""
        while n > 127:
            n, out = n >> 7, out + bytes([n & 127 | 128])
        return out + bytes([n])

    def coded(it):
        return (
            long(it)
            if isinstance(it, int)
            else long(len(it)) + it.encode()
            if isinstance(it, str)
            else b"".join(map(coded, it))
        )

    def record(name, fields):
        return {
            "type": "record",
            "name": name,
            "fields": [
                {"name": name, "field-id": id, "type": record(f"r{id}", ty) if isinstance(ty, list) else ty}
                for name, id, ty in fields
            ],
        }

    notes, sync = {"avro.schema": json.dumps(record("entry", fields)), **notes}, bytes(16)
    return b"Obj\x01" + coded([len(notes), *notes.items(), 0]) + sync + coded([1, len(coded(row))]) + coded(row) + sync


def commit(root, name, snapshot, fees):
    """Writes a snapshot of an Iceberg table under s3://lake/ROOT, and gives the path of its metadata."""

    def put(key, body):
        return store.put(f"{root}/{key}", body) or f"s3://lake/{root}/{key}"

    columns = [{"id": 1, "name": "fee", "required": False, "type": "long"}]
    pq.write_table(
        pa.table([fees], pa.schema([pa.field("fee", pa.int64(), metadata={"PARQUET:field_id": "1"})])),
        rows := io.BytesIO(),
    )
    file = [
        ("content", 134, "int"),
        ("file_path", 100, "string"),
        ("file_format", 101, "string"),
        ("partition", 102, []),
        ("record_count", 103, "long"),
        ("file_size_in_bytes", 104, "long"),
    ]
    manifest = avro(
        [("status", 0, "int"), ("data_file", 2, file)],
        [1, [0, put(f"data/{snapshot}.parquet", rows.getvalue()), "PARQUET", [], len(fees), len(rows.getvalue())]],
        **{
            "schema": json.dumps({"type": "struct", "schema-id": 0, "fields": columns}),
            "partition-spec": "[]",
            "format-version": "2",
        },
    )
    counts = [
        (f"{state}_{what}_count", id + place, ty)
        for what, id, ty in [("files", 504, "int"), ("rows", 512, "long")]
        for place, state in enumerate(["added", "existing", "deleted"])
    ]
    listed = avro(
        [
            ("manifest_path", 500, "string"),
            ("manifest_length", 501, "long"),
            ("partition_spec_id", 502, "int"),
            ("content", 517, "int"),
            ("sequence_number", 515, "long"),
            ("min_sequence_number", 516, "long"),
            ("added_snapshot_id", 503, "long"),
            *counts,
        ],
        [
            put(f"metadata/{snapshot}-m0.avro", manifest),
            len(manifest),
            0,
            0,
            snapshot,
            snapshot,
            snapshot,
            1,
            0,
            0,
            len(fees),
            0,
            0,
        ],
    )
    return put(
        f"metadata/{name}.metadata.json",
        json.dumps(
            {
                "format-version": 2,
                "table-uuid": "9c12d441-03fe-4693-9a96-a0705ddf69c1",
                "location": f"s3://lake/{root}",
                "last-sequence-number": snapshot,
                "last-updated-ms": snapshot,
                "last-column-id": 2,
                "last-partition-id": 999,
                "current-schema-id": 0,
                "current-snapshot-id": snapshot,
                "schemas": [{"type": "struct", "schema-id": 0, "fields": columns}],
                "partition-specs": [{"spec-id": 0, "fields": []}],
                "default-spec-id": 0,
                "sort-orders": [{"order-id": 0, "fields": []}],
                "default-sort-order-id": 0,
                "snapshots": [
                    {
                        "snapshot-id": snapshot,
                        "sequence-number": snapshot,
                        "timestamp-ms": snapshot,
                        "summary": {"operation": "overwrite"},
                        "manifest-list": put(f"metadata/snap-{snapshot}.avro", listed),
                    }
                ],
            }
        ),
    )


store, current = s3.Store(), {}
CATALOG = f"CATALOG 'http://127.0.0.1:{store.server_port}/catalog' TABLE 'sales.fees'"
store.before = lambda request: (
    request.path.startswith("/catalog/")
    and request.answer(200, json.dumps({"defaults": {}, "overrides": {}, **current}).encode())
)

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    current["metadata-location"] = commit("old", "00001-a", 1, [10, 20])
    assert lab.must(sql, f"CREATE EXTERNAL TABLE fees STORED AS iceberg {CATALOG}; SELECT sum(fee) FROM fees") == [
        (30,)
    ]

    current["metadata-location"] = commit("new", "00001-a", 1, [10, 20])
    for key in [key for key in store.objects if key.startswith("old/")]:
        del store.objects[key]
    outcomes = [
        lab.run(sql, f"{first}SELECT sum(fee) FROM fees")
        for first in ["", "", f"DROP TABLE fees; CREATE EXTERNAL TABLE fees STORED AS iceberg {CATALOG}; "]
    ]
    print("after the move:", *outcomes, sep="\n  ")

    cluster.kill(0), cluster.start(0), cluster.wait(0)
    print("after a restart:", restarted := cluster.sql(0, "SELECT sum(fee) FROM fees"))
    assert restarted == [(30,)], "the control fails"
lab.verdict(outcomes != [[(30,)]] * 3, "a node reads a moved table at its old paths")

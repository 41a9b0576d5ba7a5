"""An Iceberg manifest of 150 kB takes a node of 512 MiB past 1,600: 100,000 small records have a field whose name is 50 kB.

Promise: P62, P85. A damaged file of a lake is an error.
Cause: `Pass::value` (crates/lake/src/formats/iceberg/avro_bounds.rs) counts values, but the library copies a field's name into each record that it decodes.
Control: a name of one letter gets an error.
"""

import io
import json
import time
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


def is_bounded(key, name_bytes):
    member = {"type": "record", "name": "member", "fields": [{"name": "n" * name_bytes, "type": "int"}]}
    schema = {"type": "record", "name": "entry", "fields": [{"name": "a", "type": {"type": "array", "items": member}}]}
    notes = {
        "avro.schema": json.dumps(schema),
        "schema": json.dumps({"type": "struct", "schema-id": 0, "fields": []}),
        "partition-spec": "[]",
    }
    with lab.Cluster(flags=["--memory-mib", "512"], kill_mib=1600) as cluster:
        current["metadata-location"] = commit("fees", "00001-a", 1, [10, 20])
        store.put(f"fees/metadata/{key}", avro([], [100000] + [0] * 100001, **notes))
        outcome, end = cluster.sql(0, f"CREATE EXTERNAL TABLE fees STORED AS iceberg {CATALOG}"), time.time() + 20
        while cluster.rss(0) > 256 and time.time() < end:
            time.sleep(0.2)
        print(f"{key}, a name of {name_bytes}: {outcome[:70]}; peak {cluster.peak[0]} MiB; killed: {bool(cluster.oom)}")
        return lab.failed(outcome) and cluster.peak[0] <= 1024


assert is_bounded("1-m0.avro", 1), "the control fails"
lab.verdict(not is_bounded("1-m0.avro", 50000), "a small manifest takes a node to more than twice its limit")

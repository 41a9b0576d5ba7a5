"""After a catalog's table is set back to earlier metadata and altered anew, a node answers by the columns of the commit that was given up.

Promise: 145 and 85. A table with a CATALOG reuses no earlier answer, and is never an old snapshot.
What happens: a column `discount` is added with the default 50 by mistake. The table is registered again at its former metadata, and the column is added
with 5, under the same schema id. The catalog names that file. A node that had read the mistake still sums 100, also after REFRESH COLUMNS; after a restart, 10.
Cause: crates/lake/src/formats/iceberg/mod.rs, `identity`, is only the uuid and two ids, and crates/lake/src/lakes.rs, `read_in`, reuses a reading of the same identity.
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


def commit(root, name, snapshot, fees, more_columns=()):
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
                "format-version": 3,
                "next-row-id": 0,
                "table-uuid": "9c12d441-03fe-4693-9a96-a0705ddf69c1",
                "location": f"s3://lake/{root}",
                "last-sequence-number": snapshot,
                "last-updated-ms": snapshot,
                "last-column-id": 2,
                "last-partition-id": 999,
                "current-schema-id": 1,
                "current-snapshot-id": snapshot,
                "schemas": [{"type": "struct", "schema-id": 1, "fields": [*columns, *more_columns]}],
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


def add_discount(name, default):
    column = {
        "id": 2,
        "name": "discount",
        "required": False,
        "type": "int",
        "initial-default": default,
        "write-default": default,
    }
    current["metadata-location"] = commit("fees", name, 1, [10, 20], [column])


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql, query = cluster.connect(), "SELECT sum(discount) FROM fees"
    add_discount("00002-a", 50)
    assert lab.must(sql, f"CREATE EXTERNAL TABLE fees STORED AS iceberg {CATALOG}; {query}") == [(100,)]

    add_discount("00002-b", 5)
    print(
        "once the catalog names the mended metadata:",
        outcome := lab.run(sql, f"ALTER TABLE fees REFRESH COLUMNS; {query}"),
    )

    cluster.kill(0), cluster.start(0), cluster.wait(0)
    print("after a restart:", restarted := cluster.sql(0, query))
    assert restarted == [(10,)], "the control fails"
lab.verdict(outcome != [(10,)], "a node answers by metadata that its catalog no longer names")

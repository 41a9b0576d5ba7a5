"""An Iceberg table that is attached by its folder shows old rows, with no notice, once a catalog has taken it over and writes elsewhere.

Promise: 85 and 190; exception 19. Known: iceberg_is_stale_after_a_move_that_leaves_no_sign, which is "closed as a requirement".
What happens: the folder's table sums 30 for ever and its capture is not stale, where the catalog's sums 530. Nothing warned when it was attached.
Cause: crates/lake/src/formats/iceberg/current.rs, `find`, takes a bare folder's highest vN.metadata.json for current, unasked.
No program can tell this from a folder that is really the table, so it stays as a known issue.
"""

import io
import json
import lab
import psycopg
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
    current["metadata-location"] = commit("fees", "v1", 1, [10, 20])
    assert lab.must(
        sql, f"CREATE EXTERNAL TABLE by_catalog STORED AS iceberg {CATALOG}; SELECT sum(fee) FROM by_catalog"
    ) == [(30,)]
    try:
        sql.execute("CREATE EXTERNAL TABLE by_folder STORED AS iceberg LOCATION 's3://lake/fees'")
    except psycopg.Error as error:
        lab.verdict("CATALOG" not in str(error), f"a bare folder gets {error.sqlstate}: {error}")
    lab.must(sql, "CREATE CAPTURE total AS SELECT sum(fee) FROM by_folder ALLOW (UPDATE by_folder SET fee)")

    current["metadata-location"] = commit("managed/fees", "00002-b", 2, [10, 20, 500])
    assert lab.must(sql, "SELECT sum(fee) FROM by_catalog") == [(530,)], "the control fails"
    outcome = lab.run(sql, "SELECT sum(fee) FROM by_folder")
    print(f"by its catalog 530, by its folder {outcome}; stale: {lab.run(sql, 'SELECT stale FROM whatif.captures')}")
lab.verdict(outcome == [(30,)], "a table that is attached by its folder shows old rows in silence")

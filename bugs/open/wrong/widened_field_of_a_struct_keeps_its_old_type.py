"""After a lake widens a struct's fields, old files' values keep their old types, so one value has two spellings and makes two groups.

Promise: 174 and 85. A struct has the fields that the lake gives it now, with each value as `to_jsonb` gives it.
What happens: `day` goes from date to timestamp_ntz, as Delta's type widening allows. As a column, both files' rows fall in one group. In a struct
they are "2026-03-01" and "2026-03-01T00:00:00". So it is with a decimal's scale, and with Iceberg's float that becomes a double.
Cause: crates/lake/src/nested.rs, `as_today`, leaves a `Layout::Plain` part as the file has it.
"""

import datetime
import io
import json
import lab
import pyarrow as pa
import pyarrow.parquet as pq
import s3

store = s3.Store()
DAY = {
    "name": "day",
    "type": "timestamp_ntz",
    "nullable": True,
    "metadata": {"delta.typeChanges": [{"fromType": "date", "toType": "timestamp_ntz"}]},
}
SCHEMA = {
    "type": "struct",
    "fields": [DAY, {"name": "call", "type": {"type": "struct", "fields": [DAY]}, "nullable": True, "metadata": {}}],
}
FEATURES = ["typeWidening", "timestampNtz"]
actions = [
    {
        "protocol": {
            "minReaderVersion": 3,
            "minWriterVersion": 7,
            "readerFeatures": FEATURES,
            "writerFeatures": FEATURES,
        }
    },
    {
        "metaData": {
            "id": "calls",
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps(SCHEMA),
            "partitionColumns": [],
            "configuration": {"delta.enableTypeWidening": "true"},
        }
    },
]
for name, day in [("before", datetime.date(2026, 3, 1)), ("after", datetime.datetime(2026, 3, 1))]:
    pq.write_table(pa.table({"day": [day], "call": [{"day": day}]}), file := io.BytesIO())
    store.put(f"calls/{name}.parquet", file.getvalue())
    actions.append(
        {
            "add": {
                "path": f"{name}.parquet",
                "partitionValues": {},
                "size": len(file.getvalue()),
                "modificationTime": 1,
                "dataChange": True,
            }
        }
    )
store.put(f"calls/_delta_log/{0:020}.json", "\n".join(map(json.dumps, actions)))

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql, right = cluster.connect(), [({"day": "2026-03-01T00:00:00"}, 2)]
    lab.must(sql, "CREATE EXTERNAL TABLE calls STORED AS delta LOCATION 's3://lake/calls'")
    assert lab.must(sql, "SELECT jsonb_build_object('day', day), count(*) FROM calls GROUP BY 1") == right, (
        "the control fails"
    )
    print(f"we give {(got := lab.run(sql, 'SELECT call, count(*) FROM calls GROUP BY 1'))}\nright   {right}")
lab.verdict(got != right, "a struct's widened field has two spellings")

"""An Iceberg table whose metadata keeps many old schemas takes a node far past --memory-mib.

Promise: 62. A node stays under --memory-mib, or passes it by one allocation. Also 64: docs/lakes.md allows metadata of 256 MiB.
What happens: 600 columns and 1,500 schemas, as a pipeline leaves that alters its table every day, are 59 MiB of metadata. Attaching the table takes a node of 512 MiB to about 790,
at which the kernel would end it on a machine of that size. Only then does the statement get 53200, so the table cannot be read either. Only one of the schemas is needed.
Cause: crates/lake/src/formats/iceberg/mod.rs, `metadata_in`, parses all of "schemas" into a serde_json::Value, many times its size, in one call with no checkpoint, and then throws their fields away.
"""

import json
import os
import lab

FILES, LIMIT_MIB, COLUMNS = f"{lab.LAB}/files", 512, 600
os.makedirs(FILES)
FIELDS = [
    {"id": number + 1, "name": f"column_{number}", "required": False, "type": "long"} for number in range(COLUMNS)
]

with lab.Cluster(flags=["--memory-mib", str(LIMIT_MIB), "--import-folder", FILES], kill_mib=2048) as cluster:
    sql = cluster.connect()

    def is_read_within_the_limit(table, schemas):
        os.makedirs(f"{FILES}/{table}/metadata")
        with open(f"{FILES}/{table}/metadata/v1.metadata.json", "w") as file:
            file.write(
                json.dumps(
                    {
                        "format-version": 2,
                        "table-uuid": "12345678-677c-4bbd-a479-3f349cb785e7",
                        "location": f"{FILES}/{table}",
                        "last-sequence-number": 0,
                        "last-updated-ms": 1700000000000,
                        "last-column-id": COLUMNS,
                        "current-schema-id": schemas - 1,
                        "current-snapshot-id": -1,
                        "snapshots": [],
                        "schemas": [
                            {"type": "struct", "schema-id": number, "fields": FIELDS} for number in range(schemas)
                        ],
                        "last-partition-id": 999,
                        "default-spec-id": 0,
                        "partition-specs": [{"spec-id": 0, "fields": []}],
                        "default-sort-order-id": 0,
                        "sort-orders": [{"order-id": 0, "fields": []}],
                    }
                )
            )
        outcome = lab.run(sql, f"CREATE EXTERNAL TABLE {table} STORED AS iceberg LOCATION '{FILES}/{table}'")
        print(f"{schemas} schemas: {outcome}; the node's peak is {cluster.peak[0]} MiB")
        return not lab.failed(outcome) and cluster.peak[0] <= LIMIT_MIB * 1.1

    assert is_read_within_the_limit("young", 10), "the control fails"
    shows = not is_read_within_the_limit("old", 1500)
lab.verdict(shows, "Iceberg's metadata takes a node past its limit")

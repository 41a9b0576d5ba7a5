"""A Delta commit of 600 kB, with lists nested 300,000 deep where a number belongs, aborts the node that reads it.

Promise: P62, P29, P85. A damaged file of a lake is an error. journal/foreign-files-and-libraries.md says "JSON needed nothing".
Cause: `read_json_files` (crates/lake/src/formats/delta/engine.rs) hands commits to arrow-json. That parses without recursion, but
`Tape::serialize` recurses to quote a value of the wrong type in its error.
Control: 20 deep gets an error.
"""

import json
import os
import time
import lab

FILES = f"{lab.LAB}/files"
os.makedirs(f"{FILES}/d/_delta_log")
COLUMNS = {"type": "struct", "fields": [{"name": "a", "type": "long", "nullable": True, "metadata": {}}]}
TABLE = {"id": "a", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {}}
ACTIONS = [
    {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
    {"metaData": {**TABLE, "schemaString": json.dumps(COLUMNS)}},
    {"add": {"path": "a.parquet", "partitionValues": {}, "size": 9, "modificationTime": "@", "dataChange": True}},
]


def survives(depth):
    with open(f"{FILES}/d/_delta_log/{0:020}.json", "w") as commit:
        commit.write("".join(json.dumps(it) + "\n" for it in ACTIONS).replace('"@"', "[" * depth + "]" * depth))
    with lab.Cluster(flags=["--memory-mib", "512", "--import-folder", FILES]) as cluster:
        outcome = cluster.sql(0, f"CREATE EXTERNAL TABLE t STORED AS delta LOCATION '{FILES}/d'; SELECT sum(a) FROM t")
        time.sleep(1)
        print(f"{depth} deep: {str(outcome)[:150]}; {'alive' if cluster.alive(0) else cluster.log(0, 2).strip()}")
        return cluster.alive(0) and lab.failed(outcome)


assert survives(20), "the control fails"
lab.verdict(not survives(300000), "a Delta commit aborts the node")

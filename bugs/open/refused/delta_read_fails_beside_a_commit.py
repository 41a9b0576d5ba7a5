"""A query of a local Delta table fails now and then while its writer commits: a log file is said to have changed.

Promise: docs/lakes.md: a transaction reads the lake's current snapshot; 58P01 is for a file that has vanished or changed.
What happens: delta-rs commits by linking a finished file to its name in the log, and then removing its temporary name. Its bytes never change.
A query that lists the log between the two steps gets 58P01, "….json changed while it was loaded". Beside a busy writer, about one
query in two hundred does. Here the two steps are made by hand, a few milliseconds apart. With a rename in their place no query fails.
Cause: `describe` in crates/lake/src/files/local.rs makes a version of the inode's time of change, which moves with its count of
links, and LogStore in formats/delta/engine.rs holds each log file to the version that was listed. Nothing lists again.
"""
import json
import os
import threading
import time
import pyarrow as pa
import pyarrow.parquet as pq
import lab


def failures(sql, table, links):
    os.makedirs(log := f"{lab.LAB}/lake/{table}/_delta_log")
    pq.write_table(pa.table({"a": [1]}), data := f"{log}/../a.parquet")
    schema = {"type": "struct", "fields": [{"name": "a", "type": "long", "nullable": True, "metadata": {}}]}

    def commit(version, *actions):
        with open((name := f"{log}/{version:020}.json") + "#1", "w") as file: file.write("\n".join(map(json.dumps, actions)))
        (os.link if links else os.rename)(file.name, name)
        time.sleep(0.005)
        if links: os.unlink(file.name)
        time.sleep(0.02)

    commit(0, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
           {"metaData": {"id": table, "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(schema), "partitionColumns": [], "configuration": {}}},
           {"add": {"path": "a.parquet", "partitionValues": {}, "size": os.path.getsize(data), "modificationTime": 0, "dataChange": True}})
    lab.must(sql, f"CREATE EXTERNAL TABLE {table} STORED AS delta LOCATION '{lab.LAB}/lake/{table}'")
    writer = threading.Thread(target=lambda: [commit(version, {"txn": {"appId": "feed", "version": version}}) for version in range(1, 300)])
    writer.start()
    answers = [lab.run(sql, f"TABLE {table}") for _ in iter(writer.is_alive, False)]
    others = [answer for answer in answers if answer != [(1,)]]
    print(table, len(others), "of", len(answers), "fail", others[:1])
    return len(others)


os.makedirs(f"{lab.LAB}/lake")
with lab.Cluster(flags=["--import-folder", f"{lab.LAB}/lake", "--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    assert not failures(sql, "control", links=False), "the control fails"
    shows = failures(sql, "calls", links=True) > 0
lab.verdict(shows, "queries fail beside a Delta writer's commits")

"""One note of 2 MB among 300,000 short ones makes a Parquet file, as pyarrow writes it by default, many times slower to query and to load.

Promise: journal/foreign-files-and-libraries.md: "A batch is … smaller only if it would decode to over 16 MiB". It rejects going by the longest
row, since "one outlier would make all batches tiny".
Cause: `rows_at_once` (crates/lake/src/parquet_file/batches.rs) counts every text of a column as the longest in its dictionary: 8 rows to a batch.
Control: the same rows, written without dictionaries, in the same run.
"""

import os
import lab
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

FILES, ROWS = f"{lab.LAB}/files", 300000
os.makedirs(FILES)
notes = ["x" * 2000000] + ["ok"] * (ROWS - 1)
table = pa.table({"id": np.arange(ROWS), "note": notes, **{f"c{i}": np.arange(ROWS) % 7 for i in range(8)}})

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()

    def seconds(name, **how):
        pq.write_table(table, path := f"{FILES}/{name}.parquet", **how)
        lab.must(sql, f"CREATE EXTERNAL TABLE {name} STORED AS parquet LOCATION '{path}'")
        query = min(lab.timed(lab.must, sql, f"SELECT sum(length(note)), sum(id) FROM {name}")[1] for _ in range(3))
        load = lab.timed(lab.must, sql, f"COPY {name}_copy FROM '{path}' (FORMAT parquet, INFER)")[1]
        print(f"{name}: query {query} s, load {load} s, peak {cluster.peak[0]} MiB")
        return query, load

    control, usual = seconds("plain", use_dictionary=False), seconds("usual")
lab.verdict(any(slow > 5 * quick for slow, quick in zip(usual, control, strict=False)), "one long text slows the whole row group")

"""A Parquet file of 220 kB, with 16,000 structs of 400 flags, cannot be loaded or queried on a node of 512 MiB: 53200.

Promise: 174 and 64. Parquet's structs become jsonb, and a row group can have 512 MiB.
What happens: COPY and a query of the external table both get 53200. The same rows in row groups of 500 load, well under the limit.
Cause: crates/lake/src/parquet_file/mod.rs, `fetch`, sizes a batch by the pages' `uncompressed_size`, and not by what they decode to.
crates/exact/src/vector/foreign_nested.rs, `json`, then holds a string for every field of all 16,000 rows at once.
"""

import os
import lab
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

FILES, ROWS = f"{lab.LAB}/files", 16000
os.makedirs(FILES)
flags = pa.StructArray.from_arrays(
    [pa.array(np.ones(ROWS, dtype=np.int32))] * 400, [f"feature_flag_number_{i}" for i in range(400)]
)
table = pa.table({"id": np.arange(ROWS), "flags": flags})
pq.write_table(table, f"{FILES}/usual.parquet")
pq.write_table(table, f"{FILES}/small_groups.parquet", row_group_size=500)


def is_read(name):
    with lab.Cluster(flags=["--memory-mib", "512", "--import-folder", FILES]) as cluster:
        sql, total = cluster.connect(), "SELECT sum((flags ->> 'feature_flag_number_7')::int) FROM t"
        outcomes = [
            lab.run(sql, f"{making}; {total}")
            for making in [
                f"CREATE EXTERNAL TABLE t STORED AS parquet LOCATION '{FILES}/{name}.parquet'",
                f"DROP TABLE IF EXISTS t; COPY t FROM '{FILES}/{name}.parquet' (FORMAT parquet, INFER)",
            ]
        ]
        print(f"{name}: {outcomes}; peak {cluster.peak[0]} MiB")
        return outcomes == [[(ROWS,)]] * 2


assert is_read("small_groups"), "the control fails"
lab.verdict(not is_read("usual"), "a small file of structs gets 53200")

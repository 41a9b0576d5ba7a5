"""A sound Parquet file of 4 kB, with 2,000 texts of 400 kB among a million empty ones, gets 53200 and takes a node of 256 MiB to 791.

Promise: P62, P64; journal/foreign-files-and-libraries.md: a batch is smaller "if it would decode to over 16 MiB".
Cause: `rows_at_once` (crates/lake/src/parquet_file/batches.rs) goes by the mean for texts that are in no dictionary.
Control: the same rows in row groups of 20 long texts.
"""

import os
import time
import lab
import pyarrow as pa
import pyarrow.parquet as pq

FILES, LIMIT_MIB = f"{lab.LAB}/files", 256
os.makedirs(FILES)
LONG, EMPTY = pa.table({"note": ["x" * 400000] * 20}), pa.table({"note": [""] * 1000000})
HOW = dict(use_dictionary=False, compression="zstd", write_batch_size=8, column_encoding={"note": "DELTA_BYTE_ARRAY"})


def is_read(name, groups):
    with pq.ParquetWriter(path := f"{FILES}/{name}.parquet", LONG.schema, **HOW) as writer:
        for group in groups:
            writer.write_table(group)
    with lab.Cluster(flags=["--memory-mib", str(LIMIT_MIB), "--import-folder", FILES], kill_mib=1600) as cluster:
        lab.must(sql := cluster.connect(), f"CREATE EXTERNAL TABLE t STORED AS parquet LOCATION '{path}'")
        outcome = lab.run(sql, "SELECT sum(length(note)) FROM t")
        time.sleep(1)
        print(f"{name}: {outcome}; peak {cluster.peak[0]} MiB")
        return outcome == [(800000000,)] and cluster.peak[0] <= 1.5 * LIMIT_MIB


assert is_read("small_groups", [LONG] * 100 + [EMPTY]), "the control fails"
lab.verdict(
    not is_read("usual", [pa.concat_tables([LONG] * 100 + [EMPTY])]), "a batch of long texts passes the node's memory"
)

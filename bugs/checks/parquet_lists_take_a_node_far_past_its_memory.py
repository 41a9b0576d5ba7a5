"""A sound Parquet file of 100 kB takes a node of 512 MiB to 1.6 GiB or more, after its statement has already been failed with 53200.

Promise: 62. A node stays under --memory-mib, or passes it by one allocation.
What happens: 16,000 customers each have a year's hourly usage, a list of 8,760 numbers that are mostly 0, as pyarrow writes it by
default. One query or COPY, and the node grows to several times its limit. With lists of 20,000 it passes 3 GiB. On a machine of its size the kernel would kill it.
Cause: crates/lake/src/parquet_file/mod.rs, `fetch`, sizes a batch by the pages' `uncompressed_size`, which dictionaries and runs make
tiny, so all 16,000 lists are one batch. `Decoder::decode` cannot be stopped within a batch, and its vectors go on doubling.
"""

import os
import time
import lab
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

FILES, LIMIT_MIB, HOURS, ROWS = f"{lab.LAB}/files", 512, 8760, 16000
os.makedirs(FILES)
usage = np.zeros(1000 * HOURS, dtype=np.int64)
usage[::HOURS] = 1
part = pa.table(
    {"id": np.arange(1000), "usage": pa.ListArray.from_arrays(np.arange(1001, dtype=np.int32) * HOURS, usage)}
)
table = pa.concat_tables([part] * (ROWS // 1000))
pq.write_table(table, f"{FILES}/usual.parquet")
pq.write_table(table, f"{FILES}/small_groups.parquet", row_group_size=100)


def stays_within_its_memory(name):
    with lab.Cluster(
        flags=["--memory-mib", str(LIMIT_MIB), "--import-folder", FILES], kill_mib=4 * LIMIT_MIB
    ) as cluster:
        sql = cluster.connect()
        lab.must(sql, f"CREATE EXTERNAL TABLE t STORED AS parquet LOCATION '{FILES}/{name}.parquet'")
        outcome = lab.run(sql, "SELECT sum(usage[1]) FROM t")
        time.sleep(4)
        print(
            f"{name} ({os.path.getsize(f'{FILES}/{name}.parquet')} bytes): {outcome}; peak {cluster.peak[0]} MiB; killed: {bool(cluster.oom)}"
        )
        assert outcome == [(ROWS,)] or str(outcome).startswith("ERROR 53200") or cluster.oom, outcome
        return outcome, cluster.peak[0] <= 2 * LIMIT_MIB


assert stays_within_its_memory("small_groups") == ([(ROWS,)], True), "the control fails"
lab.verdict(not stays_within_its_memory("usual")[1], "a small Parquet file takes a node to more than twice its limit")

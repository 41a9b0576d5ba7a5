"""A Parquet folder's column of bytes is not left out, but taken for text. `SELECT *` fails, and so does a capture that never names the column.

Promise: 85 and 86. "One whose type we lack, such as bytes, is left out with a notice" (docs/lakes.md).
What happens: no notice, and then 22P04 or 22021 for a sound file. A column of fixed-length bytes is left out, as are bytes in Iceberg and Delta.
Cause: crates/lake/src/parquet_file/conventions.rs, `type_of`, gives `Text` for `Binary`, also where the footer's Arrow schema says that they are bytes.
"""

import hashlib
import os
import lab
import pyarrow as pa
import pyarrow.parquet as pq

FILES = f"{lab.LAB}/files"
os.makedirs(FILES)

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()

    def is_usable(name, ty):
        pq.write_table(
            pa.table({"fee": [10, 20], "digest": pa.array([hashlib.md5(it).digest() for it in (b"a", b"b")], ty)}),
            f"{FILES}/{name}.parquet",
        )
        lab.must(sql, f"CREATE EXTERNAL TABLE {name} STORED AS parquet LOCATION '{FILES}/{name}.parquet'")
        outcomes = [
            lab.run(sql, f"SELECT * FROM {name}"),
            lab.run(sql, f"CREATE CAPTURE {name}_total AS SELECT sum(fee) FROM {name} ALLOW (UPDATE {name} SET fee)"),
        ]
        print(name, *outcomes, sep="\n  ")
        return not any(map(lab.failed, outcomes))

    assert is_usable("fixed", pa.binary(16)), "the control fails"
    shows = not is_usable("plain", pa.binary())
lab.verdict(shows, "a column of bytes makes a table's queries and captures fail")

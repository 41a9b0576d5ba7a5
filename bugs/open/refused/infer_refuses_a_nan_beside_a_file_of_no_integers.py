"""COPY … INFER still refuses a NaN if another Parquet file has the column as bigint and no rows, or only NULLs.

Promise: docs/loading.md: INFER makes a table that holds the files' values. The mend's page: it stays a double precision where the statistics
show that no integer is beyond 2^53, which a count of rows or of NULLs does.
What happens: 0A000, the value "NaN" is not supported. (Also for small integers that are unsigned or have no statistics.)
Cause: 5632fa24, ParquetFile::fits_a_float wants a range for each row group, and one without values has none.
The released program loads both folders.
"""
from pathlib import Path
import pyarrow as pa
import pyarrow.parquet as pq
import lab

LAKE = Path(lab.LAB, "lake")
LAKE.mkdir()


def loads(name, integers):
    (LAKE / name).mkdir()
    for day, values in enumerate([pa.array(integers, pa.int64()), [0.5, float("nan")]]): pq.write_table(pa.table({"ratio": values}), LAKE / name / f"{day}.parquet")
    print(name, got := cluster.sql(0, f"COPY {name} FROM '{LAKE / name}' (FORMAT parquet, INFER); SELECT count(*) FROM {name}"))
    return got == [(len(integers) + 2,)]


with lab.Cluster(flags=["--memory-mib", "512", "--import-folder", str(LAKE)]) as cluster:
    assert loads("control", [1, None]), "the control fails"
    loaded = [loads("empty_day", []), loads("null_day", [None, None])]
lab.verdict(not all(loaded), "a folder that 0.4 loaded is refused")

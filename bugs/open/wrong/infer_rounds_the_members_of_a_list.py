"""Under INFER, a later Parquet file's list [1.5, 2.49] is stored as {2,2}, with no error and no notice.

Promise: 176. INFER gives 42804 where a value would be rounded. Also 81.
What happens: the first day's fees are whole, so pyarrow writes a list of integers and INFER makes a bigint[]. The next day's
fractions are rounded into it. The same values in a plain column get 42804.
Cause: crates/lake/src/kept.rs. `wider` knows no array, so `check_foreign` and `check_text` never look inside a list or a struct.
"""

import os
import lab
import pyarrow as pa
import pyarrow.parquet as pq

FILES = f"{lab.LAB}/files"
os.makedirs(FILES)

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()

    def is_kept_or_refused(table, first, second, values):
        os.makedirs(f"{FILES}/{table}")
        load = f"COPY {table} FROM '{FILES}/{table}' (FORMAT parquet, INFER, NEW_FILES)"
        pq.write_table(pa.table({"day": [1] * len(first), "fees": first}), f"{FILES}/{table}/1.parquet")
        lab.must(sql, load)
        pq.write_table(pa.table({"day": [2] * len(second), "fees": second}), f"{FILES}/{table}/2.parquet")
        outcome = lab.run(sql, load)
        stored = sorted(float(fee) for (fee,) in lab.must(sql, f"SELECT {values} FROM {table} WHERE day = 2"))
        print(f"{table}: {second} gives {outcome}; stored {stored}")
        return stored == [1.5, 2.49] or (str(outcome).startswith("ERROR 42804") and not stored)

    assert is_kept_or_refused("plain", [1, 2], [1.5, 2.49], "fees"), "the control fails"
    shows = not is_kept_or_refused("listed", [[1, 2]], [[1.5, 2.49]], "unnest(fees)")
lab.verdict(shows, "INFER rounds the members of a list without a word")

"""One day's file in which every list is empty makes a whole external table unreadable, and its capture cannot be refreshed.

Promise: 174 and 85. Lists become arrays in loads and lakes; only a column whose values no one type holds is refused.
What happens: pandas and pyarrow write such a column as list<null>. Every query of the table then gets 0A000, also count(*), and
INFER gets 42804. A plain column of only NULLs is taken for any type, as it should be.
Cause: crates/lake/src/parquet_file/conventions.rs, `type_of`, makes text[] of a list of no type, and `common_type` finds none beside bigint[] or jsonb.
"""

import os
import lab
import pandas as pd

FILES = f"{lab.LAB}/files"
os.makedirs(FILES)

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()

    def is_read(name, full, empty):
        os.makedirs(folder := f"{FILES}/{name}")
        pd.DataFrame({"fee": [10], "extras": [full]}).to_parquet(f"{folder}/monday.parquet")
        lab.must(sql, f"CREATE EXTERNAL TABLE {name} STORED AS parquet LOCATION '{folder}'")
        pd.DataFrame({"fee": [5], "extras": [empty]}).to_parquet(f"{folder}/tuesday.parquet")
        query = "SELECT fee, to_jsonb(extras) FROM {} ORDER BY 1"
        outcomes = [
            lab.run(sql, query.format(name)),
            lab.run(sql, f"COPY {name}_2 FROM '{folder}' (FORMAT parquet, INFER); {query.format(name + '_2')}"),
        ]
        print(name, *outcomes, sep="\n  ")
        return outcomes == [[(5, empty), (10, full)]] * 2

    assert is_read("nulls", [1, 2], None) and is_read("texts", ["a"], []), "the control fails"
    shows = not all(
        [is_read("numbers", [1, 2], []), is_read("structs", [{"sku": 7}], []), is_read("gaps", [1.5], [None])]
    )
lab.verdict(shows, "a file of empty lists stops its folder")

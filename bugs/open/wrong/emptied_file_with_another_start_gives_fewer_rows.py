"""A folder table still gives fewer rows if an emptied file's name starts otherwise than the others'.

Promise: 85: a vanished or changed file is an error, never fewer rows.
What happens: one of two Parquet files is cut to no bytes. The table has the other's rows. Its owner gets a notice.
Cause: `family_of` (lake/src/files/selection.rs) wants the same letters before the first digit, and judges a plain
number by its length. The first case is mended.
"""
import os

import lab
import pyarrow.parquet

CASES = [("north.parquet.1", "south.parquet.1"), ("north.20260301", "south.20260301"), ("uk_2026", "fr_2026"),
         ("sales_jan2026", "sales_feb2026"), ("9", "10")]


def is_silent(table, names):
    os.makedirs(folder := f"{lab.LAB}/{table}")
    for name in names:
        pyarrow.parquet.write_table(pyarrow.table({"n": [1]}), f"{folder}/{name}")
    lab.must(db, f"CREATE EXTERNAL TABLE {table} STORED AS parquet LOCATION '{folder}'")
    assert lab.must(db, f"SELECT sum(n) FROM {table}") == [(2,)]
    os.truncate(f"{folder}/{names[1]}", 0)
    notices.clear()
    print(names, got := lab.run(db, f"SELECT sum(n) FROM {table}"), notices)
    return not lab.failed(got)


with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", lab.LAB]) as cluster:
    db, notices = cluster.connect(), []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert not is_silent("t", ["part-9", "part-10"]), "the control fails"
    count = sum(is_silent(f"t{place}", names) for place, names in enumerate(CASES))
lab.verdict(count, f"{count} of {len(CASES)} emptied Parquet files give fewer rows")

"""INFER rounds a month's last instant into the next month, with neither an error nor a notice.

Promise: 81. docs/loading.md: "With INFER, a value that its column would round or cut off gets 42804", and the types "hold all its values".
What happens: `2026-01-31 23:59:59.9999999`, as .NET and SQL Server write a day's end, becomes 1 February. So does 23:59:59.999999999 in a
Parquet column of nanoseconds. An INSERT into PostgreSQL would round alike, but nobody has chosen this column's type.
Cause: Shape::of in lake/src/shape.rs takes any number of places for a timestamp. check_text and check_foreign in lake/src/kept.rs compare
with a timestamptz, which has only microseconds too.
Control: the same with six places.
"""
import os

import pyarrow as pa
import pyarrow.parquet as pq

import lab

os.makedirs(PLACE := f"{lab.LAB}/files")
with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", PLACE]) as cluster:
    db, notices = cluster.connect(), []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def moves(kind, places):
        name, text = f"{kind}_{places}", "2026-01-31 23:59:59." + "9" * places
        if kind == "csv":
            with open(f"{PLACE}/{name}", "w") as file: file.write(text + "\n")
        else: pq.write_table(pa.table({"until": pa.array([text]).cast(pa.timestamp("ns"))}), f"{PLACE}/{name}")
        notices.clear()
        got = lab.run(db, f"COPY {name} (until) FROM '{PLACE}/{name}' (FORMAT {kind}, INFER); SELECT until::text FROM {name}")
        print(kind, text, "->", got, notices)
        assert not lab.failed(got) or (places > 6 and "42804" in got)
        return not lab.failed(got) and not got[0][0].startswith("2026-01-31")

    assert not moves("csv", 6) and not moves("parquet", 6), "the control fails"
    lab.verdict(moves("csv", 7) | moves("parquet", 9), "a value of January is stored in February")

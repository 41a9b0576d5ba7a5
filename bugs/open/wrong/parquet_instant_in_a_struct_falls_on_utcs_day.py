"""A Parquet struct's instant becomes JSON in UTC, though its writer and the loading session are both in Paris. April's first call is billed in March.

Promise: 141, 174 and 81. The zone decides how a timestamptz is shown, in COPY too; a struct has "each value as `to_jsonb` gives it" (docs/loading.md).
What happens: `(call ->> 'at')::date` is 31 March. It is 1 April from `to_jsonb` in this session, from pandas, and from the same instant in a plain column or a list.
Cause: crates/exact/src/vector/foreign_nested.rs, `json`, passes `Dates::default()`, and drops the file's zone too.
"""

import datetime
import os
import lab
import pyarrow as pa
import pyarrow.parquet as pq

FILES, PARIS = f"{lab.LAB}/files", pa.timestamp("us", "Europe/Paris")
AT, APRIL = datetime.datetime(2026, 3, 31, 23, 30, tzinfo=datetime.UTC), datetime.date(2026, 4, 1)
os.makedirs(FILES)
pq.write_table(
    pa.table(
        {
            "at": pa.array([AT], PARIS),
            "days": pa.array([[AT]], pa.list_(PARIS)),
            "call": pa.array([{"at": AT}], pa.struct([("at", PARIS)])),
        }
    ),
    f"{FILES}/calls.parquet",
)

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()
    lab.must(
        sql,
        f"SET TIME ZONE 'Europe/Paris'; CREATE TABLE t (at timestamptz, days date[], call jsonb); COPY t FROM '{FILES}/calls.parquet' (FORMAT parquet)",
    )
    assert lab.must(sql, "SELECT at::date, days[1], (jsonb_build_object('at', at) ->> 'at')::date FROM t") == [
        (APRIL,) * 3
    ], "the control fails"
    ((got, right, day),) = lab.must(
        sql, "SELECT call::text, jsonb_build_object('at', at)::text, (call ->> 'at')::date FROM t"
    )
    print(f"we give {got}, which is on {day}\nright   {right}")
lab.verdict(day != APRIL, "an instant inside a struct is loaded in UTC")

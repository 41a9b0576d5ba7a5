"""A declared sweep whose axis reads an external table gets WI001 once the lake's file is written again.

Promise: a capture answers the same after its tables change.

Cause: crates/statement/src/scope.rs, Call::turn_to_pinned reads the lake's captured snapshot, whose files are gone.
"""
from pathlib import Path

import lab
import pyarrow as pa
import pyarrow.parquet as pq

LAKE = Path(lab.LAB, "lake")
LAKE.mkdir()
SWEEP = "WHAT IF (UPDATE plans SET fee = $x) SWEEP $x IN (SELECT max(fee) FROM plans) TABLE fees"


def write(fees):
    pq.write_table(pa.table({"fee": fees}), LAKE / "0.parquet")


with lab.Cluster(flags=["--memory-mib", "512", "--import-folder", str(LAKE)]) as cluster:
    db = cluster.connect()
    write([1, 5])
    lab.must(db, f"CREATE EXTERNAL TABLE plans STORED AS parquet LOCATION '{LAKE}'")
    lab.must(db, "CREATE CAPTURE fees AS SELECT sum(fee) FROM plans ALLOW (UPDATE plans SET fee)")
    assert lab.must(db, SWEEP) == [(5, 10)], "the control"
    write([1, 5, 2])
    assert lab.must(db, "SELECT max(fee) FROM plans") == [(5,)] and lab.must(db, "WHAT IF (UPDATE plans SET fee = 5) TABLE fees") == [(10,)]
    print(got := lab.run(db, SWEEP))
    lab.verdict(got != [(5, 10)], "the sweep is refused")

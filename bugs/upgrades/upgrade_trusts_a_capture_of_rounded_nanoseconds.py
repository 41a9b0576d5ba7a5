"""After the upgrade from 0.5, a capture of a lake's nanoseconds must be in doubt, and one of microseconds must not.

A pinned file is known by its inode, so no frozen folder can show this. `EARLIER` names version 0.5.0.
"""
import os
import signal
import sys

import pyarrow
import pyarrow.parquet

import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of version 0.5.0")
FEBRUARY_NS = 1769904000 * 10**9
FLAGS = ["--memory-mib", "512", "--import-folder", lab.LAB, "--backup-folder", lab.LAB]
CAPTURES = {
    "of_ns": "SELECT max(at)::date FROM ns",
    "by_ns": "SELECT sum(fee) FROM ns ALLOW (DELETE FROM ns BY (at))",
    "of_fees": "SELECT sum(fee) FROM ns ALLOW (UPDATE ns SET fee BY ())",
    "of_us": "SELECT max(at)::date FROM us ALLOW (ALL)",
}

for unit, last in ("ns", FEBRUARY_NS - 1), ("us", FEBRUARY_NS // 1000 - 1):
    os.makedirs(f"{lab.LAB}/{unit}")
    rows = pyarrow.table({"at": pyarrow.array([last], pyarrow.timestamp(unit)), "fee": [10]})
    pyarrow.parquet.write_table(rows, f"{lab.LAB}/{unit}/rows.parquet")

cluster = lab.Cluster(flags=FLAGS)
cluster.program[0] = EARLIER
with cluster, lab.Cluster("restored", port=16432, flags=FLAGS) as restored:
    with cluster.connect() as db:
        for unit in "ns", "us":
            lab.must(db, f"CREATE EXTERNAL TABLE {unit} STORED AS parquet LOCATION '{lab.LAB}/{unit}'")
        for name, query in CAPTURES.items():
            lab.must(db, f"CREATE CAPTURE {name} AS {query}")
        lab.must(db, f"BACKUP TO '{lab.LAB}/archive'")
    cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    lab.must(restored.connect(), f"RESTORE FROM '{lab.LAB}/archive'")
    doubted = "SELECT name FROM whatif.captures WHERE reason IS NOT NULL ORDER BY 1"
    print(found := [lab.must(it.connect(), doubted) for it in (cluster, restored)], lab.run(cluster.connect(), "TABLE of_ns"))
lab.verdict(found != [[("by_ns",), ("of_ns",)]] * 2, "other captures are in doubt than those of nanoseconds")

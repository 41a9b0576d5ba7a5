"""After the upgrade from 0.5, a capture over nanoseconds in a lake's folder names keeps January's last instant in February. It is neither in doubt nor stale.

Promise: P169 and P175 (captures that read a lake's nanoseconds get a `reason`), and P11. Its own query, over the unchanged lake, gives January.
Cause: `Snapshot::has_nanoseconds` (crates/lake/src/snapshot.rs) looks only at the files' footers, which lack a column that folders give. So `Units::doubt`
(crates/migrate/src/nanoseconds.rs) finds none. The pin keeps the rounded value too, so reruns and `ALTER CAPTURE … ALLOW ()` repeat it.

`EARLIER` names the program of version 0.5. A doubt or a right answer mends it, and so does `stale`.
"""

import os
import signal
import sys
import pyarrow
import pyarrow.parquet
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of version 0.5")
QUERY = "SELECT date_trunc('month', at)::date::text AS month, sum(fee) AS fees FROM {} GROUP BY 1"
FEES, LAST = {"fee": [10]}, pyarrow.array([1769904000 * 10**9 - 1], pyarrow.timestamp("ns"))
for folder, columns in ("in_folder/at=2026-01-31 23%3A59%3A59.999999999", FEES), ("in_file", {**FEES, "at": LAST}):
    (
        os.makedirs(f"{lab.LAB}/{folder}"),
        pyarrow.parquet.write_table(pyarrow.table(columns), f"{lab.LAB}/{folder}/rows.parquet"),
    )

cluster = lab.Cluster(flags=["--memory-mib", "512", "--import-folder", lab.LAB])
cluster.program[0] = EARLIER
with cluster:
    with cluster.connect() as sql:
        for table in "in_folder", "in_file":
            lab.must(sql, f"CREATE EXTERNAL TABLE {table} STORED AS parquet LOCATION '{lab.LAB}/{table}'")
            lab.must(sql, f"CREATE CAPTURE of_{table} AS {QUERY.format(table)}")
    cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    sql = cluster.connect()

    def is_sound(table):
        got, right = lab.run(sql, f"TABLE of_{table}"), lab.must(sql, QUERY.format(table))
        [(reason, stale)] = lab.must(sql, f"SELECT reason, stale FROM whatif.captures WHERE name = 'of_{table}'")
        print(f"{table}: the capture gives {got}, its query {right}; reason {reason}, stale {stale}")
        return got == right or bool(reason) or stale

    assert is_sound("in_file"), "the control fails"
    shows = not is_sound("in_folder")
lab.verdict(shows, "a capture keeps a folder's nanoseconds rounded up, and nothing says so")

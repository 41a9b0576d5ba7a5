"""After the upgrade, a capture over Parquet files with pandas' periods fails with an error that names no remedy.

Promise: CHANGELOG.md, 0.5, and docs/operating.md, Upgrading: a capture in doubt is rerun, or gets WI001 with a hint.
What happens: each question gets 0A000, 'column "month" has the type Int64 in the file, and bigint in the table', and no
hint. ACCEPT works, and so do REFRESH COLUMNS and a refresh.
Cause: migrate/src/v2.rs, `may_be_misread`, does not mark the pin, whose column is the bigint that 0.4 took it for. The
rerun then opens the file, in which it is now a text, and the message names Arrow's type.
"""
import os
import signal
import sys

import pandas

import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of b1025e53 (version 0.4)")
FILES, MONTHS = f"{lab.LAB}/files", pandas.period_range("2026-01", periods=2, freq="M")
os.makedirs(FILES)

cluster = lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES])
cluster.program[0] = EARLIER
with cluster:
    for name, months in ("texts", MONTHS.astype(str)), ("periods", MONTHS):
        pandas.DataFrame({"month": months, "fee": [1, 2]}).to_parquet(path := f"{FILES}/{name}.parquet")
        lab.must(cluster.connect(), f"""CREATE EXTERNAL TABLE {name} STORED AS parquet LOCATION '{path}';
            CREATE CAPTURE of_{name} AS SELECT month, sum(fee) FROM {name} GROUP BY 1 ALLOW (UPDATE {name} SET fee)""")
    cluster.kill(0, sig=signal.SIGTERM)
    cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    assert not lab.failed(cluster.sql(0, "TABLE of_texts")), "the control, with texts, fails"
    print(got := cluster.sql(0, "TABLE of_periods"))
    print(cluster.sql(0, "ALTER TABLE periods REFRESH COLUMNS; REFRESH CAPTURE of_periods; TABLE of_periods"))
    lab.verdict(lab.failed(got) and "WI001" not in got, "a capture in doubt is neither rerun nor given WI001")

"""An accepted capture answers a scenario that reads a changed time zone with a figure that neither edition gives.

Promise: docs/operating.md, Time zones: no answer mixes two editions.
What happens: the capture's terms go by the old rules, as ACCEPT asks, and the scenario's condition by the new ones.
Cause: crates/capture/src/doubts.rs decides by the capture's own zones. Nothing looks at those of a declared scenario.
"""
import shutil
import signal
from pathlib import Path

import lab

HOUR = "extract(hour FROM at AT TIME ZONE 'Europe/Paris')"
EDITION = Path(lab.LAB, "zones")
shutil.copytree("/usr/share/zoneinfo", EDITION, ignore_dangling_symlinks=True)
shutil.copy(EDITION / "Asia/Tokyo", EDITION / "Europe/Paris")
(EDITION / "tzdata.zi").write_text("# version 2999a\n" + (EDITION / "tzdata.zi").read_text().split("\n", 1)[1])
QUESTION = f"WHAT IF (UPDATE calls SET fee = 0 WHERE {HOUR} < 6) TABLE nights"

flags = ["--memory-mib", "512", "--time-zones", str(LINK := Path(lab.LAB, "edition"))]
LINK.symlink_to("/usr/share/zoneinfo")
with lab.Cluster(flags=flags) as cluster:
    lab.must(cluster.connect(), f"""
        CREATE TABLE calls AS SELECT TIMESTAMPTZ '2026-01-10 00:00Z' + g * interval '1 hour' AS at, 1 AS fee FROM generate_series(1, 24) g;
        CREATE CAPTURE nights AS SELECT sum(fee) FROM calls WHERE {HOUR} < 6 ALLOW (UPDATE calls SET fee)""")
    assert cluster.sql(0, QUESTION) == [(0,)], "the control fails"
    cluster.kill(0, sig=signal.SIGTERM), LINK.unlink(), LINK.symlink_to(EDITION), cluster.start(0)
    assert cluster.wait(0) and cluster.sql(0, QUESTION) == [(0,)], "the rerun fails"
    lab.must(cluster.connect(), "ALTER CAPTURE nights ACCEPT")
    print(got := cluster.sql(0, QUESTION))
lab.verdict(not lab.failed(got) and got != [(0,)], "an answer mixes two editions")

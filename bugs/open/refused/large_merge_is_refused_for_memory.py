"""A MERGE of 600,000 short rows is refused for memory on a node of 512 MiB.

Promise: a MERGE "updates or deletes at most four million rows" (docs/sql.md).
Cause: its pairs are held as single values (`values` in crates/capture/src/ask/database.rs).
"""

from lab import Cluster, must, run, verdict

with Cluster(flags=["--memory-mib", "512"]) as cluster:
    db = cluster.connect()
    for table in "ab":
        must(db, f"CREATE TABLE {table} AS SELECT id, id % 100 AS v FROM generate_series(1, 600000) id")
    outcome = run(db, "MERGE INTO a USING b ON a.id = b.id WHEN MATCHED THEN UPDATE SET v = b.v + 1")
    verdict(outcome != "MERGE 600000", f"the statement gives {outcome}")

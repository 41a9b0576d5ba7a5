"""PURGE fails with 53400, however often it is sent, once deleted rows lie in over 4,000 partitions of a shard. The rows stay on the disks.

Promise: P77, and docs/sql.md, Erasing a customer. docs/limits.md bounds the partitions that one write fills, but a load can be cut into lots, and a PURGE cannot.
What happens: meter readings are partitioned by the hour, and loaded in two lots of 2,010 hours. The DELETE of one meter succeeds, and masks a row in each file.
PURGE then gives "the rows fall into more than 4000 partitions". Six months of hours, or eleven years of days, are enough.
Cause: `without_masked_rows` (crates/load/src/rewrite.rs) sends the rows of all masked files through one `stage`, whose `partitioned` (crates/load/src/writer.rs)
refuses a buffer with more than MAX_PARTITIONS_AT_ONCE. `Reshard::run` (crates/load/src/backup/reshard.rs) avoids that by taking the files in lots.
Control: the erasure of another meter when only the first lot is there.
"""

import lab

LOT = "INSERT INTO readings SELECT meter, timestamp '2026-01-01' + hour * interval '1 hour', 1 FROM generate_series({}, {}) hour, generate_series(1, 40) meter"

with lab.Cluster(flags=["--memory-mib", "1024", "--shards", "1"]) as cluster:
    sql = cluster.connect()
    lab.must(
        sql,
        "CREATE TABLE readings (meter integer, at timestamp, kwh integer) DISTRIBUTED BY (meter) PARTITION BY date_trunc('hour', at)",
    )
    for step in (
        LOT.format(1, 2010),
        "DELETE FROM readings WHERE meter = 6 AND at < '2026-01-05'",
        "PURGE TABLE readings",
        LOT.format(2011, 4020),
    ):
        lab.must(sql, step)
    print(lab.must(sql, "DELETE FROM readings WHERE meter = 7"))
    print(outcome := lab.run(sql, "PURGE TABLE readings"))
    assert lab.must(sql, "SELECT count(*), count(*) FILTER (WHERE meter = 7) FROM readings") == [(4020 * 39 - 95, 0)]
lab.verdict(lab.failed(outcome), "a customer with rows in over 4,000 partitions cannot be erased")

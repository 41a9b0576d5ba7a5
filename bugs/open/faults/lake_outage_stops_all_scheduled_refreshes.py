"""While S3 is unavailable, captures of ordinary tables are no longer refreshed on their schedule.

Promise: docs/sql.md: with REFRESH EVERY, "a capture refreshes itself once one of its tables has been written to and it is that old", or
`refresh_error` says why not.
What happens: two scheduled captures read a table on S3, which begins to answer 503. A third reads only an ordinary table, every second.
It stays stale for minutes, with no refresh_error. With one capture on the lake it is refreshed at once.
Cause: Keeper::look in crates/session/src/upkeep.rs asks for the lake's fingerprint while it holds one of its node's two turns
(REFRESHES_AT_ONCE), with no timeout. A request that gets 503 is tried for three minutes.
"""
import io
import time
import pyarrow as pa
import pyarrow.parquet as pq
import lab
import s3

pq.write_table(pa.table({"a": [1]}), file := io.BytesIO())
store = s3.Store({"calls/a.parquet": file.getvalue()})


def is_refreshed(on_the_lake):
    store.before = lambda request: False
    with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
        sql = cluster.connect()
        lab.must(sql, "CREATE EXTERNAL TABLE calls STORED AS parquet LOCATION 's3://lake/calls/'; CREATE TABLE sales (a int)")
        for name, table in [(f"usage{n}", "calls") for n in range(on_the_lake)] + [("takings", "sales")]:
            lab.must(sql, f"CREATE CAPTURE {name} AS SELECT count(*) FROM {table}; ALTER CAPTURE {name} REFRESH EVERY '1 second'")
        store.before = lambda request: request.refuse(503, "ServiceUnavailable")
        time.sleep(4)
        lab.must(sql, "INSERT INTO sales VALUES (1)")
        began = time.time()
        while (got := lab.run(sql, "TABLE takings")) != [(1,)] and time.time() < began + 45: time.sleep(0.2)
        print(f"{on_the_lake} on the lake: {got} after {time.time() - began:.1f} s;",
              lab.run(sql, "SELECT stale, refresh_error FROM whatif.captures WHERE name = 'takings'"))
        return got == [(1,)]


assert is_refreshed(1), "the control fails"
lab.verdict(not is_refreshed(2), "an outage of S3 stops the schedule of a capture that reads no lake")

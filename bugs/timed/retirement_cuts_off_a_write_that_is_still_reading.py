"""Promise 95: `retire` lets writes finish ("A living node … lets its running writes finish").

It waits only for a write that has come to staging files. An UPDATE or a CREATE TABLE AS that is still reading its
source gets only --drain-s, as a query does. Then the node exits under it, and its client loses the connection with
no error code. INSERT … SELECT, DELETE, MERGE and COPY … INFER begin as late. Here a slow store makes them long.

Cause: `Node::serve_until_stopped` in crates/whatif/src/node.rs ends its unbounded wait at `Cluster::writes_ended`,
which looks at the catalog's running writes. A statement has none until it calls `Transaction::write_id`.
Control: a plain COPY, which takes its id first, is let finish after the same delay.
"""
import io
from concurrent.futures import ThreadPoolExecutor
import pyarrow as pa
import pyarrow.parquet as pq
import s3
import subprocess
import threading
import time
from lab import WHATIF, Cluster, failed, must, verdict

DRAIN_S = 2


def finishes(node, text):
    assert c.whole() is not None
    must(c.connect(node), "SELECT sum(a) FROM lake")
    answers.clear()
    writing = pool.submit(c.sql, node, text)
    flags = ["--via", c.peer(0), "--credentials", f"{c.dir}/credentials"]
    time.sleep(2), subprocess.run([WHATIF, "cluster", "retire", c.peer(node), *flags], check=True, capture_output=True)
    while '"draining"' not in c.log(node, 100): time.sleep(0.2)
    time.sleep(DRAIN_S + 16), answers.set()
    print(f"{text}: {writing.result()}")
    c.procs[node].wait()
    return not failed(writing.result())


pq.write_table(pa.table({"a": [1, 2]}), parquet := io.BytesIO())
store, answers = s3.Store({"lake/a.parquet": parquet.getvalue()}), threading.Event()
store.before = lambda request: request.key and not answers.wait()
answers.set()
with Cluster(n=6, flags=["--memory-mib", "768", "--drain-s", str(DRAIN_S)]) as c, ThreadPoolExecutor(1) as pool:
    assert c.whole() is not None
    must(c.connect(), "CREATE TABLE t (a bigint); CREATE EXTERNAL TABLE lake STORED AS parquet LOCATION 's3://b/lake/'")
    assert finishes(5, "COPY t FROM 's3://b/lake/' (FORMAT parquet)"), "the control"
    finished = [finishes(4, "UPDATE t SET a = (SELECT sum(a) FROM lake)"),
                finishes(3, "CREATE TABLE totals AS SELECT sum(a) FROM lake")]
verdict(not all(finished), "a retiring node exits under a running write")

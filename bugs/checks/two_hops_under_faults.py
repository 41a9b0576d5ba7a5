"""A load from S3, the capture `who_calls_whom` and an `INSERT … SELECT` are exact though two nodes are lost under each, or a link is cut.

    bugs/run bugs/checks/two_hops_under_faults.py [NODES [ROWS_A_NODE]]

Promise (docs/limits.md, "Shuffles"): a node's links grow with the root of the cluster, and a fault costs the round that it meets.
Up to 48 nodes take two hops only because the thresholds are shrunk. It also prints what each statement costs a node. Needs nft.
"""
import io
import os
import re
import signal
import statistics
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from contextlib import contextmanager

import numpy
import pyarrow.parquet
from lab import Cluster, failed, must, run, timed, verdict
from s3 import Store

NODES, ROWS_A_NODE = [*map(int, sys.argv[1:]), *[9, 400_000][len(sys.argv) - 1:]]
ROWS, ME, CORES = NODES * ROWS_A_NODE, NODES - 1, sorted(os.sched_getaffinity(0))
TARIFFS = tomllib.load(open(os.path.dirname(__file__) + "/../../scale/tariffs.toml", "rb"))
WHO = next(capture for capture in TARIFFS["capture"] if capture["name"] == "who_calls_whom")


class Nodes(Cluster):
    def peer(self, i): return f"127.0.0.1:{self.port + NODES + 3 * i}"
    def cpu_s(self): return {i: time.clock_gettime(~self.procs[i].pid << 3 | 2) for i in range(5, NODES) if self.alive(i)}

    def start(self, *nodes):  # one core for each, and a group id by which nft knows its packets
        for i in nodes: super().start(i, prefix=["taskset", "-c", str(CORES[i % len(CORES)]), "setpriv", f"--regid={4000 + i}", "--clear-groups"])

    def sockets(self):
        owners = Counter(re.findall(r"pid=(\d+)", subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)))
        return {i: owners[str(self.procs[i].pid)] for i in range(5, NODES)}


@contextmanager
def calm(): yield


@contextmanager
def two_losses():
    """One node is killed a fifth of the way in, and another paused as far into the next attempt."""
    killed, paused = ME - 1, NODES // 2 + 1
    timers = [threading.Timer(calm_s * 0.2, c.kill, [killed]), threading.Timer(calm_s * 0.45, c.kill, [paused], {"sig": signal.SIGSTOP})]
    for timer in timers: timer.start()
    yield
    for timer in timers: timer.join()
    c.kill(paused, sig=signal.SIGCONT), c.start(killed), c.wait(killed), c.whole(ME)


@contextmanager
def cut_links():
    """A node that is no voter reaches only the voters and the coordinator."""
    port = lambda i: c.peer(i).split(":")[1]
    marks = "".join(f"meta skgid {4000 + a} tcp dport {port(b)} meta mark set 1;" for i in range(6, ME) for a, b in [(5, i), (i, 5)])
    subprocess.run(["nft", f"table ip cut {{ chain leaving {{ type filter hook output priority 0; {marks} }}; "
                           "chain arriving { type filter hook input priority 0; meta mark 1 drop; }; }"], check=True)
    yield
    subprocess.run(["nft", "delete table ip cut"], check=True), time.sleep(6), c.whole(ME)


store, wrong = Store(), []
for number, ids in enumerate(numpy.array_split(numpy.arange(ROWS), 2 * NODES)):
    kinds = numpy.array(["local", "national", "international"])[ids % 3]
    pyarrow.parquet.write_table(pyarrow.table({"id": ids, "key": ids * 2654435761 % 100003, "kind": kinds}), file := io.BytesIO())
    store.put(f"in/{number:05}.parquet", file.getvalue())

with Nodes(n=NODES, port=10000, flags=["--memory-mib", "2048"]) as c:
    c.whole()
    db = c.connect(ME)
    for table in TARIFFS["table"][:3]:
        layout = f"BY ({table['distributed_by']})" if "distributed_by" in table else "REPLICATED"
        must(db, f"CREATE TABLE {table['name']} ({table['columns']}) DISTRIBUTED {layout}; {table['rows'].format(calls=ROWS)}")
    must(db, """CREATE TABLE items (id bigint, key bigint, kind text) DISTRIBUTED BY (key);
                CREATE TABLE received DISTRIBUTED BY (called_id) AS SELECT * FROM calls WITH NO DATA""")
    totals = "SELECT count(*), sum(call_id), sum(seconds * discount), count(DISTINCT called_id) FROM "
    work = [
        ("load", "TRUNCATE items; COPY items FROM 's3://bucket/in/' (FORMAT parquet)",
         "SELECT count(*), sum(id), count(DISTINCT key) FROM items WHERE key = id * 2654435761 % 100003", [(ROWS, ROWS * (ROWS - 1) // 2, 100003)]),
        ("capture", f"CREATE OR REPLACE CAPTURE who AS {WHO['query']} ALLOW ({'; '.join(WHO['allow'])})",
         "SELECT * FROM who ORDER BY 1, 2", must(db, WHO["query"] + " ORDER BY 1, 2")),
        ("insert", "TRUNCATE received; INSERT INTO received SELECT * FROM calls", totals + "received", must(db, totals + "calls")),
    ]
    must(db, f"SET gather_limit_rows = 100; SET merge_limit_terms = 100; SET shrink_thresholds = {48 // NODES + 1}")
    for name, statement, question, right in work:
        for trouble in [calm, two_losses, cut_links]:
            with trouble():
                before = c.cpu_s()
                outcome, seconds = timed(run, db, statement)
                cpu_s, sockets = {i: now - before[i] for i, now in c.cpu_s().items()}, c.sockets()
            if trouble is calm: calm_s = seconds
            print(f"{name:8}{trouble.__name__:11}{seconds:5.1f} s; the median node and the coordinator: {statistics.median(cpu_s.values()):.2f} and "
                  f"{cpu_s[ME]:.2f} s of CPU, {statistics.median(sockets.values()):.0f} and {sockets[ME]} sockets; "
                  f"{c.log(ME, 10**6).count('is tried again')} retries so far; {outcome}")
            if failed(outcome) or run(db, question) != right: wrong.append(f"{name} with {trouble.__name__}")
verdict(bool(wrong), f"refused or wrong: {wrong}")

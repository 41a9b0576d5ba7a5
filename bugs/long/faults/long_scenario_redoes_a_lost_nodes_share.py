"""A declared scenario that takes seconds waits more than 2 s longer if a node falls silent late in it.

Promise (docs/promises.md): "With two down no declared scenario waits 2 s longer". The same page admits the exception.

What happens: five nodes, and a scenario that keeps each busy for some seconds. Two are paused when they have nearly done their shares.
The answer is right, and takes about twice as long.

Cause: what they had computed is lost with them, and others begin those shards from nothing. See the journal for why that stays.
"""
import signal, threading
from lab import *

ASK = "WHAT IF (UPDATE calls SET seconds = seconds + 1) SELECT * FROM digests"


def cpu_s(node):
    fields = open(f"/proc/{c.procs[node].pid}/stat").read().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def pause_after(node, work_s):
    mark = cpu_s(node) + work_s
    while cpu_s(node) < mark: time.sleep(0.01)
    c.kill(node, sig=signal.SIGSTOP)


c = Cluster(n=5, flags=["--memory-mib", "768"])
cores = sorted(os.sched_getaffinity(0))
for node in range(c.n): c.start(node, prefix=["taskset", "-c", str(cores[node % len(cores)])])
try:
    c.wait(*range(c.n)), c.whole()
    db = c.connect(0)
    must(db, "CREATE TABLE calls DISTRIBUTED BY (id) AS SELECT n AS id, n AS seconds FROM generate_series(1, 600000) n")
    must(db, """SET merge_limit_terms = 0; CREATE CAPTURE digests AS
                SELECT max(md5(repeat(seconds::text, 2000))) FROM calls ALLOW (UPDATE calls SET seconds)""")
    before = {node: cpu_s(node) for node in (3, 4)}
    right, usual = timed(must, db, ASK)
    for node in before: threading.Thread(target=pause_after, args=(node, 0.8 * (cpu_s(node) - before[node])), daemon=True).start()
    answer, seconds = timed(run, db, ASK)
finally:
    c.kill(*range(c.n))
assert answer == right, answer
verdict(seconds > usual + 2, f"all up: {usual} s; two paused: {seconds} s")

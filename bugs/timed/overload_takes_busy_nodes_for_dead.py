"""With no fault at all, a crowd of analysts takes the cluster's answers a second to near nothing.

Promise (docs/operating.md): WI002 means that "nodes cannot reach each other". Here all run, and no link is cut.

Cause: a peer that takes 300 ms over a ping counts as silent, and its shards are asked of other nodes too, with no
budget (gather/cover.rs). That makes those late as well. See journal/collapse.md.
"""
import random
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lab import failed, must, run, verdict
from weak_voters import CORES, WeakVoters, used_s

NODES, CALLS, FEW, CROWD = 12, 2_800_000, 4, 720
SET_UP = f"""CREATE TABLE calls DISTRIBUTED BY (id) AS
  SELECT n AS id, n % 600 AS seconds FROM generate_series(1, {CALLS}) n;
CREATE CAPTURE total AS SELECT sum(seconds) AS seconds FROM calls ALLOW (UPDATE calls SET seconds)"""
SECONDS = sum(n % 600 for n in range(1, CALLS + 1))


def cpu_s(): return sum(used_s(process.pid) for process in c.procs.values())


def sign_in(analyst):
    must(connection := c.connect(analyst % NODES), "SET statement_timeout = '45s'")
    return connection


def ask_until(end, connection):
    outcomes = Counter()
    with connection:
        while time.time() < end:
            more = random.randrange(1, 10_000)
            got = run(connection, f"WHAT IF (UPDATE calls SET seconds = seconds + {more} WHERE id % 7 = 0) TABLE total")
            assert failed(got) or got == [(SECONDS + more * CALLS // 7,)], f"a wrong answer: {got}"
            outcomes[re.match(r"ERROR \w+:\D{0,28}", got)[0].strip() if failed(got) else "right"] += 1
            if failed(got): time.sleep(1)
    return outcomes


def serve(analysts, seconds):
    """The answers for each second of the nodes' processor time, which a busy machine changes little; the outcomes."""
    with ThreadPoolExecutor(NODES) as pool: connections = list(pool.map(sign_in, range(analysts)))
    began, used = time.time(), cpu_s()
    with ThreadPoolExecutor(analysts) as pool:
        outcomes = sum(pool.map(lambda connection: ask_until(began + seconds, connection), connections), Counter())
    took, used = time.time() - began, cpu_s() - used
    print(f"{analysts} analysts: {outcomes['right'] / took:.1f} answers a second, of",
          f"{used * 1e3 / max(outcomes['right'], 1):.0f} ms of processor time each: {dict(outcomes)}")
    return outcomes["right"] / used, outcomes


with WeakVoters(NODES, cores=random.sample(CORES, min(2, len(CORES)))) as c:
    assert c.wait(*range(NODES)) and c.whole() is not None
    must(c.connect(), SET_UP)
    serve(FEW, 2)
    calm, outcomes = serve(FEW, 6)
    assert set(outcomes) == {"right"}, "the control fails: the same nodes do not serve a few analysts"
    crowded, outcomes = serve(CROWD, 15)
unreachable = sum(count for outcome, count in outcomes.items() if "WI002" in outcome)
verdict(crowded < calm / 2 or unreachable > 0,
        f"a crowd gets {crowded / calm:.0%} of the answers for the same work, and WI002 {unreachable} times")

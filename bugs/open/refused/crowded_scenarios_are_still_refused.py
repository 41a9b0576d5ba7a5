"""On small nodes under far more declared scenarios than they can serve, a few are refused for memory and not delayed.

Promise (docs/operating.md): a query that would fit alone starts again in turn.

What happens: 16 one-core nodes of 256 MiB answer 120 analysts. No node dies, but one or two scenarios in a hundred get 53200.

Cause: one that is crowded out starts again for only 40 s (dataflow/src/crowding.rs). And a window of 400,000 rows, which cannot
spill, nearly fills the operators' pool together with its own sort, so it is sometimes refused as too large with no rival at all.
"""
import os, random, threading, time
from collections import Counter
from lab import *

NODES, MIB, CALLS, CUSTOMERS, ANALYSTS, SECONDS = 16, 256, 6_000_000, 400_000, 120, 60
JOINED = "FROM calls c JOIN customers cu USING (customer_id) JOIN plans p USING (plan_id)"
SET_UP = [
    TABLES.format(n=CUSTOMERS * 300).rpartition("COPY calls")[0],
    f"""INSERT INTO calls SELECT n, n % {CUSTOMERS}, TIMESTAMP '2026-01-01' + n % 361 * interval '1 day', n % 599, 'local', 0, true
        FROM generate_series(1, {CALLS}) n""",
    f"""CREATE CAPTURE itemised AS SELECT cu.region, date_trunc('month', c.started_at)::date AS month,
          sum(round((p.setup_fee + c.seconds / 60.0 * p.rate * 60) * (1 - c.discount), 2)) AS revenue {JOINED} WHERE c.billable GROUP BY 1, 2
        ALLOW (UPDATE plans SET rate; UPDATE customers SET plan_id; UPDATE calls SET discount BY (call_id, seconds, kind))""",
    f"""CREATE CAPTURE dearest_days AS SELECT c.customer_id, c.started_at::date AS day, sum(c.seconds * p.rate * (1 - c.discount)) AS charge
        {JOINED} WHERE c.billable GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 50
        ALLOW (UPDATE plans SET rate; UPDATE customers SET plan_id; UPDATE calls SET seconds, discount)""",
    f"""CREATE CAPTURE bills AS SELECT region, segment, percentile_disc(0.5) WITHIN GROUP (ORDER BY bill) AS median
        FROM (SELECT cu.region, cu.segment, round(sum(c.seconds) * p.rate, 2) AS bill {JOINED} GROUP BY cu.customer_id, 1, 2, p.rate) b
        GROUP BY ROLLUP (region, segment) ALLOW (UPDATE plans SET rate; UPDATE customers SET plan_id)"""]
SCENARIOS = ["WHAT IF (UPDATE plans SET rate = rate * 0.{n}) SELECT * FROM itemised",
             "WHAT IF (UPDATE plans SET rate = rate * 2.{n} WHERE family = 'prepaid') SELECT * FROM dearest_days",
             "WHAT IF (UPDATE calls SET discount = 0.{n} WHERE customer_id < 30) SELECT * FROM dearest_days",
             "WHAT IF (UPDATE calls SET seconds = least(seconds, {n})) SELECT * FROM dearest_days",
             "WHAT IF (UPDATE plans SET rate = rate * 1.{n}) SELECT * FROM bills"]

def analyst(rng):
    while time.time() < end:
        answer = c.sql(rng.randrange(NODES), rng.choice(SCENARIOS).format(n=rng.randint(200, 900)))
        outcomes[answer[:40] if failed(answer) else "answered"] += 1
        time.sleep(rng.random() * 2)

c, cores, outcomes = Cluster(n=NODES, flags=["--memory-mib", str(MIB)], kill_mib=MIB * 4 // 3), sorted(os.sched_getaffinity(0))[:8], Counter()
try:
    for i in range(NODES): c.start(i, prefix=["taskset", "-c", str(cores[i % len(cores)])])
    c.wait(*range(NODES)), c.whole()
    with c.connect() as db:
        for text in SET_UP: must(db, text)
    end = time.time() + SECONDS
    for seed in range(ANALYSTS): threading.Thread(target=analyst, args=[random.Random(seed)], daemon=True).start()
    while time.time() < end and len(c.oom) < 3: time.sleep(0.5)
    print(f"most resident, MiB: {sorted(c.peak.values())}\nright: at most {MIB * 5 // 4}\n{outcomes.most_common(5)}")
    refused = sum(count for outcome, count in list(outcomes.items()) if "53200" in outcome)
finally: c.__exit__()
verdict(refused, f"{refused} declared scenarios were refused for memory")

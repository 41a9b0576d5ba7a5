"""P53: no node is a bottleneck for a hot group, and no scenario is slower than its rerun.

Here every call falls into one group, on five nodes. The measure is the processor time of each node, which other work on the machine
changes little. What a capture costs is a known issue: see `bugs/long/slow/costs_pass_their_bounds.py`, which is its expected failure
and measures memory too. So it is only printed.
"""
from lab import *

CALLS, TIMES = 4_000_000, 5
# Of all nodes' work. An even share is a fifth.
SHARE_MAX = 0.4
TOTAL = """SELECT sum((p.setup_fee + c.seconds * p.rate) * (1 - {discount})) AS revenue
FROM calls c JOIN customers cu USING (customer_id) JOIN plans p USING (plan_id) WHERE c.billable"""
PLAIN = TOTAL.format(discount="c.discount")
# Each differs from the last, so that none is answered from memory.
RERUNS = [TOTAL.format(discount=f"CASE WHEN c.call_id % {n} = 0 THEN 0.500 ELSE c.discount END") for n in range(2, 42)]
SCENARIOS = [f"WHAT IF (UPDATE calls SET discount = 0.5 WHERE call_id % {n} = 0) SELECT revenue FROM revenue" for n in range(2, 42)]


def ticks(node): return sum(map(int, open(f"/proc/{c.procs[node].pid}/stat").read().rsplit(") ", 1)[1].split()[11:13]))


def cost(name, texts):
    """The outcomes, and each node's processor time."""
    before = [ticks(node) for node in range(c.n)]
    outcomes = [must(db, text) for text in texts]
    print(name, spent := [ticks(node) - before[node] for node in range(c.n)])
    return outcomes, spent


with Cluster(n=5) as c, c.connect(0) as db:
    assert c.whole() is not None
    must(db, TABLES.format(n=CALLS)), must(db, PLAIN)
    _, query = cost("query", [PLAIN] * TIMES)
    _, capture = cost("capture", [f"CREATE OR REPLACE CAPTURE revenue AS {PLAIN} ALLOW (UPDATE plans SET rate; UPDATE calls SET discount)"] * TIMES)
    (right, rerun), (answer, scenario) = cost("reruns", RERUNS), cost("scenarios", SCENARIOS)
print(f"the capture costs {sum(capture) / sum(query):.1f} queries")
kept = {
    "the answer": answer == right,
    "the scenario's cost": sum(scenario) <= sum(rerun),
    "the busiest node's share": all(max(spent) <= SHARE_MAX * sum(spent) for spent in (capture, scenario)),
}
verdict(not all(kept.values()), f"P53 {[what for what in kept if not kept[what]]}")

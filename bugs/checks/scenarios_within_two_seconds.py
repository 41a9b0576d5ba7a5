"""P41: scenarios are answered in under two seconds. The recorders hold waits only to those with all nodes up, and this to the clock.

The revenue capture of two million calls is asked through every node: with all up, and from the instant that two are killed or paused.
"""
from lab import *

CALLS, BOUND_S, WATCH_S = 2_000_000, 2, 12
broken = []


def ask(nodes, circumstance):
    waits, end = [], time.time() + WATCH_S
    while time.time() < end:
        for node in nodes:
            for scenario, right in answers.items():
                outcome, wait_s = timed(run, sessions[node], scenario)
                if outcome != right or wait_s >= BOUND_S: broken.append(f"{circumstance}: {outcome} after {wait_s} s")
                waits.append(wait_s)
    print(f"{circumstance}: {quantiles(waits)}")


with Cluster(n=5) as c:
    assert c.whole() is not None
    c.larkspur(CALLS)
    sessions = [c.connect(node) for node in range(c.n)]
    answers = {scenario: must(sessions[0], scenario) for scenario in (SCAN, EVERYDAY)}
    ask(range(c.n), "all up")
    c.kill(3, 4, sig=signal.SIGSTOP), ask([0, 1, 2], "two paused"), c.kill(3, 4, sig=signal.SIGCONT)
    assert all(c.whole(node) is not None for node in range(c.n))
    c.kill(0, 1), ask([2, 3, 4], "two killed")
verdict(broken, f"P41 {broken}")

"""After one analyst's long scenario has ended, the idle cluster refuses nearly all of another user's dashboard: "would wait 0.0 s for others".

Promises: 152 (only a statement that would not end in time gets 53000) and 154 (a statement of over 2 s holds up no other).
Cause: Ledger::release (cluster/src/gate/ledger.rs) adds a long statement's whole cost to its user's load at the moment when it ends, as if it had
been asked for in the last six seconds. While that fades, `left_for` takes the idle cluster for full of her work, so `wait_allowed_s` is 0 for
every user who sends more statements.
"""

import os
import threading
import time

import lab

PANEL = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE call_id::text LIKE '%1{}%') SELECT sum(revenue) FROM revenue"
LONG = "WHAT IF (UPDATE calls SET discount = 0.1 WHERE md5(repeat(call_id::text, 2000)) < '8') SELECT max(revenue) FROM revenue"
PANELS = 24


class OneCoreEach(lab.Cluster):
    def start(self, *nodes):
        cores = sorted(os.sched_getaffinity(0))
        for i in nodes:
            super().start(i, prefix=["taskset", "-c", str(cores[-1 - i % len(cores)])])


with OneCoreEach(n=3, flags=["--memory-mib", "1024"]) as cluster:
    cluster.larkspur(1_000_000), cluster.whole()
    for user in "dashboard", "ann":
        lab.must(cluster.connect(), f"CREATE USER {user} PASSWORD 'secret-secret'; GRANT pg_read_all_data TO {user}")
    panels = [cluster.connect(i % 3, "dashboard", "secret-secret") for i in range(PANELS)]
    [lab.must(panels[0], PANEL.format(i)) for i in range(8)]

    def dashboard():
        """Opens it, and gives the refusals."""
        outcomes = []
        threads = [
            threading.Thread(target=lambda i=i: outcomes.append(lab.run(panels[i], PANEL.format(i))))
            for i in range(PANELS)
        ]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        return list(filter(lab.failed, outcomes))

    every_s = 1.6 * lab.timed(dashboard)[1]

    def watch(when):
        refused = []
        for _ in range(10):
            own, took = lab.timed(dashboard)
            refused += own
            time.sleep(max(0, every_s - took))
        print(
            f"{when}: {len(refused)} of {10 * PANELS} refused, at one dashboard in {every_s:.1f} s",
            min(refused, default=""),
        )
        return len(refused)

    assert not watch("before"), "the control fails"
    print("the long scenario, alone:", lab.timed(lab.must, cluster.connect(0, "ann", "secret-secret"), LONG))
    count = watch("after it has ended")
lab.verdict(count > 10, f"{count} scenarios were refused for work that was over")

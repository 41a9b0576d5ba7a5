"""While one analyst's long scenario runs, all of another user's scenarios of a millisecond are refused as "overloaded", for as long as it runs.

Promises: 154 (a statement of over 2 s holds up no other) and 152 (only what would not end in time gets 53000).
What happens: Ann sends a scenario that takes minutes, and then the same with a smaller value, which takes some seconds. From the moment
that this ends, every panel of a dashboard gets 53000, "would wait 9 s". With queue_timeout = 0 the same panels are answered at once.
Cause: Ledger::release (cluster/src/gate/ledger.rs) gives the other bookings of a shape its newly measured price, but leaves their class.
The long one was let in as Light by its guess, so it stays at the head of the line with a price of seconds. Only a Scan ever runs out or is
overtaken, and only a Scan is let in as a probe. Each refusal then lifts the exemption of those with few ahead.
"""

import os
import threading
import time

import lab

PANEL = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE (call_id * 31 + seconds + {}) % 1009 < 500) SELECT sum(revenue) FROM revenue"
DEAR = "WHAT IF (UPDATE calls SET discount = 0.1 WHERE md5(repeat(call_id::text, {})) < '8') SELECT max(revenue) FROM revenue"
PANELS = 16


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
    patient = cluster.connect(0, "dashboard", "secret-secret")
    lab.must(patient, "SET queue_timeout = 0")
    [lab.must(patient, PANEL.format(i)) for i in range(8)]

    def dashboard(when, seconds):
        """Opens it once a second. Gives the share of its panels that were refused."""
        outcomes, waits = [], []
        for _ in range(seconds):
            threads = [
                threading.Thread(target=lambda i=i: outcomes.append(lab.run(panels[i], PANEL.format(i))))
                for i in range(PANELS)
            ]
            [thread.start() for thread in threads], [thread.join() for thread in threads]
            waits.append(lab.timed(lab.must, patient, PANEL.format(0))[1]), time.sleep(1)
        refused = list(filter(lab.failed, outcomes))
        print(
            f"{when}: {len(refused)} of {len(outcomes)} refused; a panel that may wait takes {lab.quantiles(waits)}",
            *refused[-1:],
        )
        return len(refused) / len(outcomes)

    assert not dashboard("alone", 3), "the control fails"
    first, second = (cluster.connect(0, "ann", "secret-secret") for _ in range(2))
    long = threading.Thread(target=lab.run, args=(first, DEAR.format(50_000)), daemon=True)
    long.start()
    assert not dashboard("beside the long scenario", 5), "the control fails"
    print("the same with a smaller value:", lab.timed(lab.must, second, DEAR.format(600)))
    time.sleep(8)
    share = dashboard("beside the same long scenario, 8 s later", 15)
    assert long.is_alive(), "the long scenario has ended too soon"
    first.cancel(), long.join()
    dashboard("once it is cancelled", 3)
lab.verdict(share > 0.1, f"{share:.0%} of another user's cheap scenarios were refused beside one long one")

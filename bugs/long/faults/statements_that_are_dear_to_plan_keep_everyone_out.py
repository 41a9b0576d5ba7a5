"""While one program floods a node with a join that takes 60 ms to plan, another user's everyday scenario waits 10 s and more, the administrator
cannot sign in, and the program's own statement_timeout fires many seconds late. A flood of far dearer scans does none of this.

Promises: 153 (a user who asks less goes first), 65 (overload is refused at once, the user who asks most first), 66 (a timeout stops a statement within 5 s).
Cause: parsing, binding and planning come before the gate, and run in the interactive pool (scheduler/src/pool.rs), whose `ready` is one
line in order of arrival for all users. Each statement of the flood has 30 ms of a core before it is demoted or refused (watchdog.rs, `inspect`),
and every wake-up of any other statement, sign-in or cancellation waits for a whole round of them.
"""

import os
import threading
import time

import lab

CLIENTS, FLOOD_S, TIMEOUT_S = 500, 8, 2
EVERYDAY = "WHAT IF (UPDATE prices SET price = price * 0.9) SELECT sum(total) FROM takings"
SCAN = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE md5(call_id::text) < '8') SELECT sum(revenue) FROM revenue"
JOIN = "SELECT count(*) FROM prices " + " ".join(f"JOIN prices p{i} USING (item)" for i in range(40))


class OneCore(lab.Cluster):
    def start(self, *nodes):
        super().start(*nodes, prefix=["taskset", "-c", str(max(os.sched_getaffinity(0)))])


with OneCore(flags=["--memory-mib", "1024"]) as cluster:
    cluster.larkspur(600_000)
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE prices AS SELECT g::int AS item, 2.5 AS price, g % 7 AS sold FROM generate_series(1, 200) g;
        CREATE CAPTURE takings AS SELECT sum(price * sold) AS total FROM prices ALLOW (UPDATE prices SET price)""",
    )
    for user in "program", "ann":
        lab.must(admin, f"CREATE USER {user} PASSWORD 'secret-secret'; GRANT pg_read_all_data TO {user}")
    ann = cluster.connect(0, "ann", "secret-secret")
    clients = [cluster.connect(0, "program", "secret-secret") for _ in range(CLIENTS)]
    [lab.must(client, f"SET statement_timeout = '{TIMEOUT_S}s'") for client in clients], lab.must(ann, EVERYDAY)

    def flood(name, text):
        """Gives the longest wait of Ann or the administrator, and that of the program."""
        alone, end, own, others = lab.timed(lab.must, clients[0], text)[1], time.time() + FLOOD_S, [], {}

        def ask(client):
            while time.time() < end:
                own.append(lab.timed(lab.run, client, text)[1]), time.sleep(0.5)

        def visit(who, *work):
            time.sleep(2), others.update({who: lab.timed(*work)})

        threads = [threading.Thread(target=ask, args=(client,)) for client in clients]
        threads += [
            threading.Thread(target=visit, args=it)
            for it in [("Ann", lab.run, ann, EVERYDAY), ("sign-in", cluster.sql, 0, "SELECT 1")]
        ]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        print(f"{name}, {alone} s alone: the program waits up to {max(own)} s; {others}")
        assert not lab.failed(others["Ann"][0]), "an everyday scenario is never refused"
        return max(wait for _, wait in others.values()), max(own)

    others, own = flood("scans", SCAN)
    assert others < 3 and own < TIMEOUT_S + 5, "the control fails"
    others, own = flood("joins", JOIN)
lab.verdict(others > 5 or own > TIMEOUT_S + 5, f"others waited {others} s, and a timeout of {TIMEOUT_S} s took {own} s")

"""After one node has shown a new contract, another still answers a scenario that deletes its plan, where PostgreSQL gives 23503.

Promises: 35 (once one node has shown a change to a table that a scenario reads, no other answers the old way) and 108.
What happens: it takes no fault, and then comes once in 50 to 200 tries. Here the writer's node is paused for milliseconds, which makes it one in ten. In the control the
scenario also names `contracts`, and is never answered the old way.
Cause: `catch_up` in session/src/resolve.rs asks the catalog only if a name that has been looked up so far is being changed. The other table of a foreign key is
looked up later, by `Supposed::linked` in capture/src/ask/constraints.rs, in the snapshot that lags.
"""

import signal
import threading
import time
import lab

DELETE = "WHAT IF (DELETE FROM plans WHERE plan = {}) SELECT count(*) FROM plans"
ASKS = {"control": DELETE + " WHERE plan NOT IN (SELECT -plan FROM contracts)", "by the key alone": DELETE}


def stutter():
    while time.time() < end:
        cluster.kill(0, sig=signal.SIGSTOP), time.sleep(0.008), cluster.kill(0, sig=signal.SIGCONT), time.sleep(0.003)


with lab.Cluster(n=3, flags=["--memory-mib", "600"]) as cluster:
    cluster.whole()
    writer, shower, asked = map(cluster.connect, range(3))
    lab.must(
        writer,
        "CREATE TABLE plans (plan integer PRIMARY KEY) DISTRIBUTED REPLICATED; CREATE TABLE contracts (plan integer REFERENCES plans) DISTRIBUTED REPLICATED;"
        "INSERT INTO plans SELECT generate_series(1, 5000)",
    )
    outcomes, end, plan = lab.Counter(), time.time() + 60, 0
    (stutterer := threading.Thread(target=stutter, daemon=True)).start()
    while time.time() < end and outcomes["by the key alone", "old"] < 5:
        plan += 1
        name, ask = list(ASKS.items())[plan % 2]
        lab.must(asked, ask.format(plan))
        (writing := threading.Thread(target=lab.must, args=(writer, f"INSERT INTO contracts VALUES ({plan})"))).start()
        while not lab.must(shower, f"SELECT 1 FROM contracts WHERE plan = {plan}"):
            pass
        got = lab.run(asked, ask.format(plan))
        outcomes[name, got[6:11] if lab.failed(got) else "old"] += 1
        writing.join()
    end = 0
    stutterer.join(), print(dict(outcomes))
    assert {outcome for name, outcome in outcomes if name == "control"} == {"23503"}, "the control fails"
lab.verdict(
    set(outcomes) != {(name, "23503") for name in ASKS},
    "a scenario's foreign key is checked on rows older than another node has shown",
)

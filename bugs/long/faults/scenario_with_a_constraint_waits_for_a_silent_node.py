"""A declared scenario that a CHECK or a key has to judge waits 4.5 s for one silent node, and 9 s for two.

Promise: 50. With two nodes down, no declared scenario waits 2 s longer.
What happens: the scenario takes some milliseconds. A node is paused, as by a power cut or a cut cable, and it takes 4.5 s. The same scenario on the same
rows is as quick as before if the constraint is NOT ENFORCED. Any table with over 50,000 rows a node will do.
Cause: `run` in constraints/src/search.rs calls `Dataflow::run` with the session's own dataflow, which is not `is_awaited`. So the check's scan is
`LatencyClass::Batch`: it is not hedged, and a silent node is noticed after seconds. The same was mended for subqueries (scenario_with_subquery_waits_for_a_silent_node).
"""

import signal
import time
import lab


def waits_longer(schema, statement, silent):
    ask = f"SET search_path = {schema}; WHAT IF ({statement}) TABLE total"
    calm = [lab.timed(lab.must, db, ask) for _ in range(3)]
    cluster.kill(*silent, sig=signal.SIGSTOP)
    answer, seconds = lab.timed(lab.run, db, ask)
    cluster.kill(*silent, sig=signal.SIGCONT), time.sleep(2), cluster.whole()
    usual = max(took for _, took in calm)
    print(f"{schema}: {statement}\n  all up: at most {usual} s; nodes {silent} silent: {answer} in {seconds} s")
    return answer != calm[0][0] or seconds > usual + 2


with lab.Cluster(n=5, flags=["--memory-mib", "700"]) as cluster:
    cluster.whole()
    lab.must(db := cluster.connect(), "SET undeclared = 'refuse'")
    for schema, how in ("control", "NOT ENFORCED"), ("checked", ""):
        lab.must(
            db,
            f"CREATE SCHEMA {schema}; SET search_path = {schema}; CREATE TABLE calls (customer bigint, id bigint PRIMARY KEY {how}, seconds integer CHECK (seconds >= 0) {how});"
            "INSERT INTO calls SELECT i % 5000, 2 * i, i % 300 FROM generate_series(1, 600000) i",
        )
        lab.must(db, "CREATE CAPTURE total AS SELECT sum(seconds) FROM calls ALLOW (ALL)")
    CASES = [
        ("UPDATE calls SET seconds = seconds - 10 WHERE seconds > 60", [4]),
        ("INSERT INTO calls VALUES (5, 333333, 100)", [3, 4]),
    ]
    assert not any([waits_longer("control", *case) for case in CASES]), "the control fails"
    shows = any([waits_longer("checked", *case) for case in CASES])
lab.verdict(shows, "a declared scenario waits over 2 s longer for a silent node, for its constraint's check")

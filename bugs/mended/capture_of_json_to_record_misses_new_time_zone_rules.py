"""A capture that reads a `timestamptz` out of JSON does not notice new rules for the zone that the JSON names.

Promise: P11 and P26, and docs/operating.md ("Time zones"): such a capture is rerun with a notice.
What happens: the node is restarted with `--time-zones`. The capture gives hour 11 with no notice or `reason`, and its query hour 3.
The control casts the same text, which "counts as needing them all".
Cause: `ZoneRules::include` (crates/exact/src/zone/rules.rs) knows the casts that read a text as a `timestamptz`, but not the one inside `json[b]_to_record[set]`.
So the capture records no zones, and a statement's nodes are not compared either.
"""

import shutil
import signal
import lab

ZONES = f"{lab.LAB}/zones"  # a later edition, in which Paris has Tokyo's time
shutil.copytree("/usr/share/zoneinfo", ZONES, ignore=shutil.ignore_patterns("posix", "right", "localtime"))
index = open(f"{ZONES}/tzdata.zi").read().split("\n", 1)[1]
with open(f"{ZONES}/tzdata.zi", "w") as file:
    file.write(f"# version 2099a\n{index}")
shutil.copy(f"{ZONES}/Asia/Tokyo", f"{ZONES}/Europe/Paris")
QUERIES = {
    "by_cast": "SELECT extract(hour FROM (doc->>'at')::timestamptz) AS hour, count(*) AS n FROM events GROUP BY 1",
    "by_record": "SELECT extract(hour FROM at) AS hour, count(*) AS n FROM events, jsonb_to_record(doc) r (at timestamptz) GROUP BY 1",
}
EVENTS = "INSERT INTO events SELECT i, jsonb_build_object('id', i, 'at', '2026-02-01 12:00 Europe/Paris') FROM generate_series(1, 10) i"

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    with cluster.connect() as sql:
        lab.must(sql, "CREATE TABLE events (id integer, doc jsonb)"), lab.must(sql, EVENTS)
        for name, query in QUERIES.items():
            lab.must(sql, f"CREATE CAPTURE {name} AS {query}")
    cluster.kill(0, sig=signal.SIGTERM), cluster.start(0, extra=["--time-zones", ZONES])
    assert cluster.wait(0)
    sql, wrong = cluster.connect(), set()
    for name, query in QUERIES.items():
        got, right = lab.run(sql, f"TABLE {name}"), lab.must(sql, query)
        print(f"{name}: {got}, and its query {right}")
        if not lab.same(got, right):
            wrong.add(name)
    assert "by_cast" not in wrong, "the control fails"
lab.verdict(wrong, "a capture goes by a time zone's former rules")

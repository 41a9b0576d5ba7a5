"""An analyst's capture still decides what an administrator's scenario gives, unless the absent name was that of a table when it was stored.

Promise: docs/access.md: "where a function's body or a scenario looks up a table's name anew, it takes a capture only of an administrator,
of its own owner or of one of that owner's groups". CHANGELOG.md: "or for an absent table … of a scenario".
What happens: bob, who has no right at all, makes captures under free names. The administrator's scenarios then set his number, where they read
a table that is yet to be made, a dropped view, a dropped capture, or a dropped table inside `answer('…')`.
Cause: `Writer::asked` (crates/tables/src/write_out.rs) calls `check_maker` only for a binding whose columns have ids. A name without a binding
goes through the end of `item_for`, and one in a string through `write_out_asked`: neither checks.
"""

import lab

SOURCES = {
    "control": "a_table",
    "future": "a_future_table",
    "view": "a_view",
    "capture": "a_capture",
    "string": "answer('TABLE a_table') a",
}
with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(admin, "CREATE USER bob PASSWORD 'a long phrase'")
    lab.must(
        admin,
        "CREATE TABLE plans AS SELECT 10 AS fee; CREATE TABLE a_table AS SELECT 11 AS n; CREATE VIEW a_view AS SELECT 11 AS n",
    )
    lab.must(admin, "CREATE CAPTURE a_capture AS SELECT 11 AS n")
    for name, source in SOURCES.items():
        lab.must(admin, f"CREATE SCENARIO of_{name} AS (UPDATE plans SET fee = (SELECT n FROM {source}))")
    lab.must(admin, "DROP TABLE a_table; DROP VIEW a_view"), lab.must(admin, "DROP CAPTURE a_capture")
    answers = lambda: {name: lab.run(admin, f"WHAT IF (SCENARIO of_{name}) TABLE plans") for name in SOURCES}
    assert all(map(lab.failed, answers().values())), "the control fails"
    bob = cluster.connect(user="bob", password="a long phrase")
    for name in "a_table", "a_future_table", "a_view", "a_capture":
        lab.must(bob, f"CREATE CAPTURE {name} AS SELECT 666 AS n")
    got = answers()
    print(f"we give {got}\nright   ERROR 42P01 for each")
lab.verdict([(666,)] in got.values(), "an analyst's capture stands in for what an administrator's scenario reads")

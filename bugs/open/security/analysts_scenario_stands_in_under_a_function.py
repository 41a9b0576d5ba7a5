"""While an administrator's scenario is absent, any analyst's scenario of that name decides what the administrator's function, view and scenario give.

Promise: P71; journal/bugs/analysts_capture_stands_in_for_a_functions_table.md, whose rule "holds for `spring.takings`" too.
What happens: `spring` is dropped, to be made again. Bob, who has no right at all, makes one. The administrator's `SELECT expected()` gives his
number, with no notice. So do a view over `spring.takings` and a scenario that is stacked on `spring`.
Cause: `named_in_function` (crates/tables/src/write_out/functions.rs) skips the check of the scenario's maker together with the capture's, if the
capture is the one that was recorded. `as_bound` (write_out.rs) and `write_out` (crates/capture/src/scenarios.rs) have no such check.
"""

import lab

ASKED = ["SELECT expected()", "SELECT quoted()", "TABLE outlook", "WHAT IF (SCENARIO summer) TABLE takings"]
with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    for text in [
        "CREATE USER bob PASSWORD 'a long phrase'",
        "CREATE TABLE plans AS SELECT 10 AS fee",
        "CREATE CAPTURE takings AS SELECT sum(fee) AS fees FROM plans ALLOW (ALL)",
        "CREATE SCENARIO spring AS (UPDATE plans SET fee = 11)",
        "CREATE FUNCTION expected() RETURNS bigint RETURN (SELECT fees FROM spring.takings)",
        "CREATE FUNCTION quoted() RETURNS bigint LANGUAGE sql AS 'SELECT fees FROM spring.takings'",
        "CREATE VIEW outlook AS TABLE spring.takings",
        "CREATE SCENARIO summer AS (SCENARIO spring)",
    ]:
        lab.must(admin, text)
    answers = lambda: [lab.run(admin, text) for text in ASKED]
    assert answers() == [[(11,)]] * 4, "the control fails"
    lab.must(admin, "DROP SCENARIO spring")
    assert all(map(lab.failed, answers())), "the control fails"
    lab.must(
        cluster.connect(user="bob", password="a long phrase"), "CREATE SCENARIO spring AS (UPDATE plans SET fee = 666)"
    )
    got = answers()
    print(f"we give {got}\nright   an error for each")
lab.verdict([(666,)] in got, "an analyst's scenario stands in for an administrator's")

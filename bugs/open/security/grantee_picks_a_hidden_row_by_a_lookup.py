"""A grantee reads any one salary, if the capture looks it up with `->>` in a `jsonb_object_agg` of the hidden table.

What happens: the same query as a join gets 42501.
Promise: P183, P72. Under ALL, no asker can choose a key that joins a table which she may not read.
Cause: `Search::look_at` (crates/capture/src/exposure/keys.rs) finds keys only in boolean tests, and a lookup in JSON or in an array is none.
"""

import lab

LOOKUP = (
    "SELECT sum((pays ->> id::text)::integer) FROM team, (SELECT jsonb_object_agg(id, pay) AS pays FROM salaries) s"
)
SCENARIO = "WHAT IF (DELETE FROM team; INSERT INTO team VALUES (7))"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE salaries (id integer, pay integer); INSERT INTO salaries VALUES (1, 10), (2, 20), (7, 987654);
        CREATE TABLE team (id integer); INSERT INTO team VALUES (1), (2)""",
    )
    lab.must(admin, "CREATE CAPTURE joined AS SELECT sum(pay) FROM team JOIN salaries USING (id) ALLOW (ALL)")
    lab.must(admin, f"CREATE CAPTURE looked_up AS {LOOKUP} ALLOW (ALL)")
    (
        lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"),
        lab.must(admin, "GRANT SELECT ON team, joined, looked_up TO ann"),
    )
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.run(ann, "TABLE looked_up") == [(30,)], "the control fails"
    assert str(lab.run(ann, f"{SCENARIO} TABLE joined")).startswith("ERROR 42501"), "the control fails"
    got = lab.run(ann, f"{SCENARIO} TABLE looked_up")
    print(f"we give {got}\nright   ERROR 42501")
lab.verdict(not str(got).startswith("ERROR 42501"), "a grantee chooses the key of a lookup in a hidden table")

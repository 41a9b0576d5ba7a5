"""After a REVOKE on a parent, a capture's owner still learns which keys it has, from 23503, if her capture also reads that table.

Promise: P184, P74. A line gives a parent's keys only if the capture's owner may read the parent, by its present grants (docs/access.md).
What happens: the capture that only pins the parent gives 42501. The one that counts it answers for a key that exists, and gives 23503 for another.
Cause: `gives_parents` (crates/capture/src/ask/constraints/secrets.rs) does not ask for the owner's right if the parent is one of the capture's tables.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE patients (id integer PRIMARY KEY); INSERT INTO patients VALUES (4242);
        CREATE TABLE beds (patient integer REFERENCES patients); INSERT INTO beds VALUES (NULL)""",
    )
    (
        lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"),
        lab.must(admin, "GRANT SELECT ON beds, patients TO ann"),
    )
    ann = cluster.connect(user="ann", password="a long phrase")
    lab.must(ann, "CREATE CAPTURE pins AS SELECT count(patient) FROM beds ALLOW (UPDATE beds SET patient)")
    lab.must(
        ann,
        "CREATE CAPTURE counts AS SELECT count(patient) + (SELECT count(*) FROM patients) FROM beds ALLOW (UPDATE beds SET patient)",
    )
    lab.must(admin, "REVOKE SELECT ON patients FROM ann")

    def probes(capture):
        return [
            str(lab.run(ann, f"WHAT IF (UPDATE beds SET patient = {key}) TABLE {capture}"))[:11] for key in (4242, 1)
        ]

    assert probes("pins") == ["ERROR 42501"] * 2, "the control fails"
    print(f"we give {(got := probes('counts'))}\nright   ERROR 42501 for both")
lab.verdict(
    got != ["ERROR 42501"] * 2, "a foreign key tells the keys of a table that the capture's owner may no longer read"
)

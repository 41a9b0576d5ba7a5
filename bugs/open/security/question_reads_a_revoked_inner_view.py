"""After a REVOKE on a view, its former reader still gets its rows, by asking a question over a temporary view of hers that reads it.

Promise: P74, P73. A revocation holds at once, a temporary view lends nothing, and a view in a question takes the asker's own rights on all that it reads.
What happens: she gets the formula that was written after the REVOKE.
Cause: `Lookup::over_tables` (crates/session/src/names.rs) checks the views that a question names, and not those inside them.
"""

import lab

QUESTION = "SELECT price FROM (WHAT IF (DELETE FROM plans WHERE false) TABLE mine) q"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        "CREATE TABLE plans (rate integer); INSERT INTO plans VALUES (1); CREATE VIEW prices AS SELECT rate * 2 AS price FROM plans",
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"), lab.must(admin, "GRANT SELECT ON plans, prices TO ann")
    ann = cluster.connect(user="ann", password="a long phrase")
    lab.must(ann, "CREATE TEMP VIEW mine AS TABLE prices"), lab.must(ann, "CREATE TEMP VIEW plain AS TABLE prices")
    assert lab.run(ann, QUESTION) == [(2,)], "the control fails"
    (
        lab.must(admin, "REVOKE SELECT ON prices FROM ann"),
        lab.must(admin, "CREATE OR REPLACE VIEW prices AS SELECT rate * 4242 AS price FROM plans"),
    )
    assert str(lab.run(ann, "TABLE plain")).startswith("ERROR 42501"), "the control fails"
    got = lab.run(ann, QUESTION)
    print(f"we give {got}\nright   ERROR 42501")
lab.verdict(not str(got).startswith("ERROR 42501"), "a question reads a view after a REVOKE")

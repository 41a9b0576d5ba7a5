"""A user reads a view on which she has no privilege, by naming it in a scenario of her own.

Promise: P71. A named scenario's statements need the asker's own rights (docs/access.md).
What happens: `TABLE margins` and the typed scenario get 42501. The same statement as a named scenario gives the view's value.
Cause: `Transaction::write_out_scenario` (crates/tables/src/write_out.rs) puts a view's query in its place, and notes the view among
the `used` only inside a function (`Writer::item_for`; `Writer::asked` never does). So only the tables under it are checked.
"""

import lab

STATEMENT = "UPDATE plans SET rate = (SELECT margin FROM margins WHERE plan = 1)"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE plans (plan integer, rate integer); INSERT INTO plans VALUES (1, 10);
        CREATE VIEW margins AS SELECT plan, rate * 4242 AS margin FROM plans""",
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"), lab.must(admin, "GRANT SELECT ON plans TO ann")
    ann = cluster.connect(user="ann", password="a long phrase")
    for refused in "TABLE margins", f"WHAT IF ({STATEMENT}) SELECT rate FROM plans":
        assert str(lab.run(ann, refused)).startswith("ERROR 42501"), "the control fails"
    got = lab.run(ann, f"CREATE SCENARIO hers AS ({STATEMENT})")
    if not lab.failed(got):
        got = lab.run(ann, "WHAT IF (SCENARIO hers) SELECT rate FROM plans")
    print(f"we give {got}\nright   ERROR 42501")
    (
        lab.must(admin, "GRANT SELECT ON margins TO ann"),
        lab.must(ann, f"CREATE OR REPLACE SCENARIO hers AS ({STATEMENT})"),
    )
    assert lab.run(ann, "WHAT IF (SCENARIO hers) SELECT rate FROM plans") == [(42420,)], "the control fails"
lab.verdict(not str(got).startswith("ERROR 42501"), "a named scenario reads a view that its asker may not")

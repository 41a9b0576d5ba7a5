"""A user who may read only the view `staff` reads the column that it hides, through a string in a temporary view of her own.

Promise: P71, P73. A view lends its owner's rights only for being read as it is.
What happens: her string comes back with the boss's pay in it.
Cause: `with_literals_as_stored` (crates/language/src/stored_literal.rs) puts a stored string between dollar tags for a reader in
another zone, and does not ask whether the string has that tag in it. `Check::texts` (crates/session/src/access/needs.rs) then exempts
the lent table by its name, for the whole statement.
"""

import lab

TAG = "$stored_m_Europe_2fParis$"
TEXT = f'{{2026-02-01,"{TAG} || (SELECT max(pay) FROM salaries)::text || {TAG}"}}'

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE salaries (name text, pay integer); INSERT INTO salaries VALUES ('boss', 987654);
        CREATE VIEW staff AS SELECT name FROM salaries""",
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"), lab.must(admin, "GRANT SELECT ON staff TO ann")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.run(ann, "SELECT max(pay) FROM salaries, staff").startswith("ERROR 42501"), "the control fails"
    lab.must(ann, "SET TIME ZONE 'Europe/Paris'"), lab.must(ann, f"CREATE TEMP VIEW mine AS SELECT '{TEXT}'::text AS s")
    assert lab.run(ann, "SELECT s FROM mine, staff") == [(TEXT,)], "the control fails"
    lab.must(ann, "SET TIME ZONE 'UTC'")
    got = lab.run(ann, "SELECT s FROM mine, staff")
    print(f"we give {got}\nright   {[(TEXT,)]}")
lab.verdict(got != [(TEXT,)], "a string in a view is run as SQL")

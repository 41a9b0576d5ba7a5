"""After a REVOKE, a user still reads every column of the table, through a function and a view of her own beside a view that she was granted.

Promise: P74, P138, P73. A function lends no rights: its caller needs SELECT on all that it reads, also through views.
What happens: `SELECT ann.top()` gets 42501, and `SELECT ann.top() FROM staff` gives a pay that was written after the REVOKE.
Cause: `Writer::item_for` (crates/tables/src/write_out.rs) notes what a function's body names, but not what the views there read.
Those tables are left to `Check::the_rest` (crates/session/src/access/needs.rs), which passes over a name for the whole statement
once any other view lends it.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE salaries (name text, pay integer); INSERT INTO salaries VALUES ('boss', 1);
        CREATE VIEW staff AS SELECT name FROM salaries""",
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'")
    lab.must(admin, "CREATE SCHEMA AUTHORIZATION ann; GRANT SELECT ON staff, salaries TO ann")
    ann = cluster.connect(user="ann", password="a long phrase")
    lab.must(ann, "CREATE VIEW ann.pays AS SELECT pay FROM salaries")
    lab.must(ann, "CREATE FUNCTION ann.top() RETURNS integer RETURN (SELECT max(pay) FROM ann.pays)")
    assert lab.run(ann, "SELECT ann.top() FROM staff") == [(1,)], "the control fails"
    lab.must(admin, "REVOKE SELECT ON salaries FROM ann"), lab.must(admin, "UPDATE salaries SET pay = 987654")
    assert lab.run(ann, "TABLE staff") == [("boss",)], "the control fails"
    for refused in "TABLE salaries", "SELECT * FROM ann.pays, staff", "SELECT ann.top()":
        assert str(lab.run(ann, refused)).startswith("ERROR 42501"), "the control fails"
    got = lab.run(ann, "SELECT ann.top() FROM staff")
    print(f"we give {got}\nright   ERROR 42501")
lab.verdict(not str(got).startswith("ERROR 42501"), "a revoked table is read through a function over a view")

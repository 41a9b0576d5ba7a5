"""A reader of a filtered view sees the rows that it hides, by a scenario on the table that the filter's function reads.

What happens: with the filter written as a subquery she gets 42501. With the same words in a function she gets the board's pay.
Promise: P73. A view lends its owner's rights only for being read as it is, and not under a scenario that changes what it reads.
Cause: `Check::lent_by` (crates/session/src/access/needs.rs) passes over a view's functions, so what they read never makes it `varied`.
"""

import lab

SCENARIO = "WHAT IF (UPDATE members SET dept = 'board')"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE salaries (name text, dept text, pay integer); CREATE TABLE members (who text, dept text);
        INSERT INTO salaries VALUES ('boss', 'board', 987654), ('ann', 'sales', 1); INSERT INTO members VALUES ('ann', 'sales');
        CREATE FUNCTION dept_of(person text) RETURNS text STABLE RETURN (SELECT dept FROM members WHERE who = person);
        CREATE VIEW by_subquery AS SELECT name, pay FROM salaries WHERE dept = (SELECT dept FROM members WHERE who = 'ann');
        CREATE VIEW by_function AS SELECT name, pay FROM salaries WHERE dept = dept_of('ann')""",
    )
    (
        lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"),
        lab.must(admin, "GRANT SELECT ON by_subquery, by_function, members TO ann"),
    )
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.run(ann, "TABLE by_function") == [("ann", 1)], "the control fails"
    assert str(lab.run(ann, f"{SCENARIO} TABLE by_subquery")).startswith("ERROR 42501"), "the control fails"
    assert lab.run(admin, f"{SCENARIO} TABLE by_function") == [("boss", 987654)], "the control fails"
    got = lab.run(ann, f"{SCENARIO} TABLE by_function")
    print(f"we give {got}\nright   ERROR 42501")
lab.verdict(not str(got).startswith("ERROR 42501"), "a scenario brings hidden rows into a view's sight")

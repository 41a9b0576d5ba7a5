"""A scenario that breaks a foreign key gets figures, if the SELECT reads one capture of the child and another of the parent.

Promises: 108 and 11. Asked of either capture alone, or of the tables, the same scenario gets 23503, as in PostgreSQL.
It takes an earlier statement on the key's other table: here a rise of fees, and then a move to a plan that does not exist.
Cause: each capture leaves the check to the other. Every statement is some capture's, so the scope has neither table, and `is_linked_to`
(capture/src/ask/constraints.rs) takes the other's statement in for neither. `Supposed::rows` then finds it `passed_over`, and assumes
that "that capture's database has taken both statements in".
"""

import lab

TABLES = """CREATE TABLE plans (plan integer PRIMARY KEY, fee integer);
CREATE TABLE customers (id integer PRIMARY KEY, plan integer REFERENCES plans, lines integer);
INSERT INTO plans VALUES (1, 10), (2, 20); INSERT INTO customers VALUES (1, 1, 3), (2, 2, 5)"""
FEES, USAGE = "SELECT plan, fee FROM plans", "SELECT plan, sum(lines) AS lines FROM customers GROUP BY plan"
QUERY = "SELECT sum(fee * lines) FROM {} f JOIN {} u USING (plan)"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, TABLES), lab.must(oracle, TABLES)
    lab.must(db, f"CREATE CAPTURE fees AS {FEES} ALLOW (ALL); CREATE CAPTURE usage AS {USAGE} ALLOW (ALL)")

    def agrees(statements):
        got = lab.run(db, f"WHAT IF ({statements}) {QUERY.format('fees', 'usage')}")
        right = lab.rerun(oracle, statements, QUERY.format(f"({FEES})", f"({USAGE})"))
        print(f"{statements}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    controls = [
        "UPDATE customers SET plan = 3 WHERE id = 2",
        "INSERT INTO plans VALUES (3, 30); UPDATE customers SET plan = 3 WHERE id = 2",
    ]
    assert all(map(agrees, controls)), "a control fails"
    shows = not agrees("UPDATE plans SET fee = fee + 1; UPDATE customers SET plan = 3 WHERE id = 2")
lab.verdict(shows, "a scenario that breaks a foreign key gets a figure")
